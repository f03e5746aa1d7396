#!/bin/bash
# An attached sender is frozen for about 2 s. Meanwhile its receiver restarts on an empty folder, serves a successor on
# an empty folder, and restarts on an empty folder again, and the successor is killed. The sleeper wakes, and its stale message
# is handed over and acknowledged. CONTROL=1 keeps the receiver's second folder.
exec "$(dirname "$0")/../lib/workers" <<'PY'
def start(folder):
    worker = Worker(B, folder)
    receiver = worker.receiver(**DURABLE)
    receiver.start("drain")
    return worker, receiver

peer, receiver = start("r1")
sleeper, second = Worker(A, "old"), Worker(C, "new")
old = sleeper.sender(B, **DURABLE)
require(until(lambda: old.status().state == "flowing"))
sleeper.pause()
frozen = now()
peer.kill()
peer, receiver = start("r2")
successor = second.sender(B, **DURABLE)
require(successor.send(data=b"new") and successor.flush())
second.kill(), peer.kill()
peer, receiver = start("r2" if CONTROL else "r3")
sleep(max(0, frozen + 2 - now()))
sleeper.wake()
length = now() - frozen
flushed = attempt(lambda: old.send(data=b"stale") and old.flush())
verdict("stale" in receiver.texts(), f"flush after a freeze of {length:.1f} s: {flushed}; the receiver was handed {receiver.texts()}")
PY
