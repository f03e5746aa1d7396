#!/bin/bash
# A sender of attempt 1 is frozen, and attempt 2 takes over. The job is then submitted again on its own folders, and its
# launcher counts from zero. The elder wakes, and its attempt is the higher one, although the receiver's state had seen
# it replaced. CONTROL=1 goes on counting.
exec "$(dirname "$0")/../lib/workers" <<'PY'
def start(host, folder, count):
    target, source = Worker(B, "r"), Worker(host, folder)
    receiver = target.receiver(**DURABLE, peer_attempt=count)
    receiver.start("drain")
    sender = source.sender(B, **DURABLE, attempt=count, resume_from=START)
    require(sender.send(data=b"step 1") and sender.flush())
    return target, source, receiver, sender

target, sleeper, _, elder = start(A, "old", 1)
sleeper.pause(), target.kill()
target, source, _, _ = start(C, "new", 2)
target.kill(), source.kill()
_, _, receiver, successor = start(C, "new", 3 if CONTROL else 0)
sleeper.wake()
flushed = attempt(lambda: elder.send(data=b"stale step 2") and elder.flush(wait=8))
verdict(receiver.texts(), f"the elder's flush gave {flushed}, the receiver was handed {receiver.texts()}, "
                          f"and the successor is {successor.status().state}")
PY
