#!/bin/bash
# An attached sender is cut off, and its next attempt takes over. The receiver is then restored from a backup that names
# the first sender, and is told of the second attempt. The cut heals, and the old sender delivers its stale message.
# CONTROL=1 keeps the receiver's folder.
exec "$(dirname "$0")/../lib/workers" <<'PY'
def start(folder, **options):
    worker = Worker(B, folder)
    receiver = worker.receiver(**DURABLE, **options)
    receiver.start("drain")
    return worker, receiver

peer, receiver = start("r")
old = Worker(A, "old").sender(B, **DURABLE)
require(old.send(data=b"step 1") and old.flush())
drop(one_way(A, B), one_way(B, A))
shell("cp -a r backup")
old.send(data=b"stale step 2")
second = Worker(C, "new")
successor = second.sender(B, **DURABLE, attempt=1)
require(successor.send(data=b"step 1") and successor.flush())
second.kill(), peer.kill()
peer, receiver = start("r" if CONTROL else "backup", attempt=1, peer_attempt=1)
drop()
flushed = attempt(old.flush, wait=12)
verdict(flushed != "fenced" or receiver.texts(), f"the replaced sender's flush: {flushed}; the receiver was handed {receiver.texts()}")
PY
