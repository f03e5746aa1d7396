#!/bin/bash
# S4: a sender is killed before it hears of a commit of ten steps. Its rerun flushes the first five, and does so again
# after both ends are killed. Either flush fails with `aborted`. In the control the reruns flush all ten.
exec "$(dirname "$0")/../lib/workers" <<'PY'
def rerun():
    worker = Worker(A, "s")
    sender = worker.sender(B, timeout=3, resume_from=START, **DURABLE)
    result = attempt(lambda: sender.send(data=b"step", times=10 if CONTROL else 5) and sender.flush())
    worker.kill()
    return result


one, two = Worker(A, "s"), Worker(B, "r")
sender, receiver = one.sender(B, **DURABLE), two.receiver(**DURABLE)
sender.send(data=b"step", times=10)
last = [receiver.receive() for _ in range(10)][-1].end
one.kill()
receiver.start_commit(place=last)
require(until(lambda: receiver.committed().messages == 10))
results = [rerun()]
two.kill()
Worker(B, "r").receiver(**DURABLE)
results.append(rerun())
verdict(results != [True, True], f"the reruns' flushes: {results}")
PY
