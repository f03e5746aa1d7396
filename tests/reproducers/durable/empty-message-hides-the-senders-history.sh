#!/bin/bash
# S4: a sender that has kept its state repeats ten steps that were committed together, and flushes each. It was killed
# before it heard of one last commit, which covers an empty message: here the stream's end. The first flush fails with
# `aborted`, at every restart. In the control each step is committed by itself.
exec "$(dirname "$0")/../lib/workers" <<'PY'
one = Worker(A, "s")
sender, receiver = one.sender(B, **DURABLE), Worker(B, "r").receiver(**DURABLE)
sender.send(data=b"step", times=10)
for message in [receiver.receive() for _ in range(10)][0 if CONTROL else -1 :]:
    receiver.commit(place=message.end)
require(sender.flush())
sender.start_finish()
last = receiver.receive().end
one.kill()
receiver.start_commit(place=last)
require(until(lambda: receiver.committed().messages == 11))
sender = Worker(A, "s").sender(B, timeout=3, resume_from=START, **DURABLE)
result = attempt(lambda: all(sender.send(data=b"step") and sender.flush() for _ in range(10)))
verdict(result is not True, f"the rerun's flushes: {result}")
PY
