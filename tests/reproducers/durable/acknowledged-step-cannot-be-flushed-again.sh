#!/bin/bash
# S6: a sender that has kept its state can check between two commits, within its acknowledged messages. Here it was killed before
# it heard of a commit of ten steps, and its rerun flushed the first five, so its saved cursor lies between two commits. After
# both ends are killed, the same flush fails with `aborted`, at every restart. The receiver had that place only in memory, and
# Outbox::find_shared_history() reaches only to the commit before it. In the control the receiver is not killed.
exec "$(dirname "$0")/../lib/workers" <<'PY'
def rerun():
    worker = Worker(A, "s")
    sender = worker.sender(B, timeout=3, resume_from=START, **DURABLE)
    result = attempt(lambda: sender.send(data=b"step", times=5) and sender.flush())
    worker.kill()
    return result


one, two = Worker(A, "s"), Worker(B, "r")
sender, receiver = one.sender(B, **DURABLE), two.receiver(**DURABLE)
sender.send(data=b"step", times=10)
last = [receiver.receive() for _ in range(10)][-1].end
one.kill()
receiver.start_commit(place=last)
require(until(lambda: receiver.committed().messages == 10))
require(rerun() is True)
if not CONTROL:
    two.kill()
    Worker(B, "r").receiver(**DURABLE)
result = rerun()
verdict(result is not True, f"the second rerun's flush: {result}")
PY
