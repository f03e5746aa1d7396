#!/bin/bash
# S4: a finished sender repeats its messages, beyond its queue's limit. Its state has a gap, because it was lost once. It sends
# with no wait and tries again every 0.3 s, and must get room until it has finished. In the control each send blocks.
exec "$(dirname "$0")/../lib/workers" <<'PY'
accept_new_peers()
two = Worker(B, "r")
receiver = two.receiver(**DURABLE)
receiver.start("drain")
one = Worker(A, "s")
sender = one.sender(B, **DURABLE)
require(sender.send(data=b"x" * 1000, times=30) and sender.flush())
place = sender.acknowledged()
one.kill()
wipe("s")
one = Worker(A, "s")
sender = one.sender(B, **DURABLE, resume_from=place)
require(sender.send(data=b"x" * 1000, times=10) and sender.finish())
one.kill()
two.kill()
Worker(B, "r").receiver(**DURABLE).start("drain")
sender = Worker(A, "s").sender(B, **DURABLE, resume_from=START, timeout=2, queue_limit=4000)
try:
    for _ in range(40):
        while True:
            try:
                require(sender.send(data=b"x" * 1000, wait=10 if CONTROL else 0))
                break
            except Failure as failure:
                if failure.code != "deadline":
                    raise
                sleep(0.3)
    result = "success" if sender.finish() else "a seek"
except Failure as failure:
    result = failure.code
verdict(result != "success", f"the repeated run ended with {result}")
PY
