#!/bin/bash
# S4, S11: a durable sender flushes after each step, and has no checkpoint, so it always begins at the start. Its stream
# is delivered to the end, and both programs are run again. Every flush and the finish must then succeed. Without its
# receiver, the sender must fail with `peer_silent`. The control leaves the flushes out of the reruns.
exec "$(dirname "$0")/../lib/workers" <<'PY'
OPTIONS = {"durable": 1, "timeout": 2}


def run(flushes, has_receiver=True):
    one, two = Worker(A, "s"), Worker(B, "r")
    if has_receiver:
        two.receiver(**OPTIONS).start("drain")
    sleep(0.2)
    sender = one.sender(B, resume_from=START, **OPTIONS)
    steps = lambda: all(sender.send(data=b"step") and (not flushes or sender.flush()) for _ in range(3))
    result = attempt(lambda: steps() and sender.finish())
    one.kill()
    two.kill()
    return result


require(run(True) is True)
together, alone = run(not CONTROL), run(not CONTROL, has_receiver=False)
verdict(together is not True or alone != "peer_silent", f"a rerun with the receiver: {together}. Without it: {alone}")
PY
