#!/bin/bash
# S4: a durable stream resumes after a kill. The receiver commits whenever it has read all that has come, so a flush
# works after any message. The sender flushes by the clock, for its checkpoints. It is killed, and its rerun from the
# last checkpoint flushes between two of the receiver's commits. That fails both ends with `aborted`. In the control the
# rerun flushes at the receiver's commit.
exec "$(dirname "$0")/../lib/workers" <<'PY'
one, two = Worker(A, "s"), Worker(B, "r")
sender, receiver = one.sender(B, timeout=3, **DURABLE), two.receiver(**DURABLE)
sender.send(data=b"step", times=10)
receiver.commit(place=[receiver.receive() for _ in range(10)][-1].end)
one.kill()
receiver.start("drain")
sender = Worker(A, "s").sender(B, resume_from=START, timeout=3, **DURABLE)
sender.send(data=b"step", times=10 if CONTROL else 5)
result = attempt(sender.flush)
verdict(result is not True, f"the rerun's flush: {result}")
PY
