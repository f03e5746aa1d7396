#!/bin/bash
# S6: a sender that has kept its state repeats its steps and flushes each, at places that only its own history has. It was killed
# before it heard of one last commit, which covers an empty message: here the stream's end. The Answer names the commit at the
# sender's cursor by bytes alone, so Outbox::find_shared_history() looks for a place that the sender never saved, and the first
# flush fails with `aborted`, at every restart. In the control that last commit covers one byte.
exec "$(dirname "$0")/../lib/workers" <<'PY'
one = Worker(A, "s")
sender, receiver = one.sender(B, **DURABLE), Worker(B, "r").receiver(**DURABLE)
sender.send(data=b"step", times=10)
receiver.commit(place=[receiver.receive() for _ in range(10)][-1].end)
require(sender.flush())
sender.send(data=b".") if CONTROL else sender.start_finish()
last = receiver.receive().end
one.kill()
receiver.start_commit(place=last)
require(until(lambda: receiver.committed().messages == 11))
sender = Worker(A, "s").sender(B, timeout=3, resume_from=START, **DURABLE)
result = attempt(lambda: all(sender.send(data=b"step") and sender.flush() for _ in range(10)))
verdict(result is not True, f"the rerun's flushes: {result}")
PY
