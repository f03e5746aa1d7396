#!/bin/bash
# S15, B1. As woken-sender-replaces-a-restored-job, but after the restored job has gone on, the receiver's host restarts
# with a true wall clock, and the successor is cut off for 3 s just then. The old sender wakes, delivers a stale message
# and fences the successor. A time namespace gives the new time since the start. CONTROL=1 restarts only the process.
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
for _ in range(2):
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
sleep(1)
worker.kill()
drop(one_way(C, B))
if not CONTROL:
    with open("rebooted", "w") as script:
        script.write(f'#!/bin/sh\nexec unshare --time --boottime -10 "{os.environ["WORKER"]}"\n')
    os.chmod("rebooted", 0o700)
    os.environ["WORKER"] = "./rebooted"
worker, receiver = receive()
old.wake()
attempt(lambda: stale.send(data=b"stale step 2") and stale.flush(wait=3))
drop()
result = attempt(lambda: successor.send(data=b"step 2") and successor.flush(wait=3 + 3.25))  # A lease passes first.
texts = receiver.texts()
verdict(result is not True or "stale step 2" in texts, f"the receiver got {texts}; the successor's flush: {result}")
PY
