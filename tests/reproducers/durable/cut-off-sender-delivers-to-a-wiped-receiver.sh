#!/bin/bash
# An attached sender is cut off, and a successor takes over. The receiver then restarts on an empty folder, at the cursor
# that its application saved, while the successor is paused. The cut heals. The old sender sees that its peer has
# another state, and that nobody has served it for longer than a lease, but delivers its stale message.
# CONTROL=1 keeps the receiver's folder.
exec "$(dirname "$0")/../lib/workers" <<'PY'
count_attempts()
def start(folder, **options):
    worker = Worker(B, folder)
    receiver = worker.receiver(**DURABLE, **options)
    receiver.start("drain")
    return worker, receiver

peer, receiver = start("r")
old = Worker(A, "old").sender(B, **DURABLE)
require(old.send(data=b"step 1") and old.flush())
drop(one_way(A, B), one_way(B, A))
old.send(data=b"stale step 2")
second = Worker(C, "new")
successor = second.sender(B, **DURABLE)
require(successor.send(data=b"step 1") and successor.flush())
require(until(lambda: successor.status().state == receiver.status().state == "flowing"))
sleep(4)
cursor = receiver.committed()
second.pause(), peer.kill()
peer, receiver = start("r" if CONTROL else "empty", resume_from=cursor)
drop()
flushed = attempt(old.flush, wait=12)
verdict("stale step 2" in receiver.texts(), f"the replaced sender's flush: {flushed}; the receiver was handed {receiver.texts()}")
PY
