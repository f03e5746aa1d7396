#!/bin/bash
# S15. A sender is paused before it has attached. Its successor on another host attaches and delivers. The receiver's
# host restarts, with a true wall clock, and the successor is cut off for 3 s just then. The old sender wakes, delivers
# a stale message and fences the successor. A time namespace gives the new time since the start. CONTROL=1 restarts only
# the process.
exec "$(dirname "$0")/../lib/workers" <<'PY'
def receive():
    worker = Worker(B, "r")
    receiver = worker.receiver(**DURABLE)
    receiver.start("drain")
    return worker, receiver

old = Worker(A, "old")
stale = old.sender(B, **DURABLE, timeout=8)
require(stale.send(data=b"step 0"))
sleep(0.5)
old.pause()
sleep(1)
worker, receiver = receive()
successor = Worker(C, "new").sender(B, **DURABLE)
require(successor.send(data=b"step 0") and successor.flush())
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
attempt(lambda: stale.send(data=b"stale step 1") and stale.flush(wait=3))
drop()
result = attempt(lambda: successor.send(data=b"step 1") and successor.flush(wait=3 + 3.25))  # A lease passes first.
texts = receiver.texts()
verdict(result is not True or "stale step 1" in texts, f"the receiver got {texts}; the successor's flush: {result}")
PY
