#!/bin/bash
# S15, B1. Both state folders are saved in a checkpoint. The sender then restarts twice, and is paused. The job is restored
# from the checkpoint, with the sender on another host, and goes on. The old sender wakes, fences its live successor and
# delivers a stale message, although it was frozen and is older. Its disk has a higher epoch than the restored receiver
# has issued, so it is taken for the successor's heir. CONTROL=1 restarts the sender only once.
exec "$(dirname "$0")/../lib/workers" <<'PY'
count_attempts()
def receive():
    worker = Worker(B, "r")
    receiver = worker.receiver(**DURABLE)
    receiver.start("drain")
    return worker, receiver

def send(host, folder):
    worker = Worker(host, folder)
    sender = worker.sender(B, **DURABLE)
    require(until(lambda: sender.status().state == "flowing"))
    return worker, sender

worker, receiver = receive()
old, stale = send(A, "s")
require(stale.send(data=b"step 0") and stale.flush())
sleep(0.3)
shell("mkdir checkpoint && cp -a r s checkpoint")
for _ in range(1 if CONTROL else 2):
    old.kill()
    old, stale = send(A, "s")
require(stale.send(data=b"step 1") and stale.flush())
old.pause()
worker.kill()
shell("rm -r r && mv checkpoint/r r && mv checkpoint/s new")
sleep(1)
worker, receiver = receive()
_, successor = send(C, "new")
require(successor.send(data=b"step 1") and successor.flush())
sleep(2)
old.wake()
woken = attempt(lambda: stale.send(data=b"stale step 2") and stale.flush(wait=3))
result = attempt(lambda: successor.send(data=b"step 2") and successor.flush(wait=3))
texts = receiver.texts()
verdict(
    result is not True or "stale step 2" in texts,
    f"the receiver got {texts}; the woken sender's flush: {woken}; the successor's: {result}",
)
PY
