#!/bin/bash
# S4, S11: a durable sender flushes after each step, and has no checkpoint, so it always begins at the start. Its stream
# is delivered to the end, and both programs are run again, as after a crash of their host. The receiver sees at once
# that it has finished, and exits. The sender's first flush then fails with `peer_silent`, on every rerun, although its
# own history vouches for each step. Outbox::needs_no_peer() holds only once the whole stream is queued again, and
# nothing is acknowledged before. CONTROL=1 leaves the flushes out of the second run, which then finishes.
exec "$(dirname "$0")/../lib/workers" <<'PY'
OPTIONS = {"durable": 1, "timeout": 2}


def run(flushes):
    one, two = Worker(A, "s"), Worker(B, "r")
    two.receiver(**OPTIONS).start("drain").add_done_callback(lambda _: two.process.kill())
    sleep(0.2)
    sender = one.sender(B, resume_from=START, **OPTIONS)
    steps = lambda: all(sender.send(data=b"step") and (not flushes or sender.flush()) for _ in range(3))
    result = attempt(lambda: steps() and sender.finish())
    one.kill()
    two.kill()
    return result


require(run(True) is True)
result = run(not CONTROL)
verdict(result is not True, f"the second run of a delivered stream: {result}")
PY
