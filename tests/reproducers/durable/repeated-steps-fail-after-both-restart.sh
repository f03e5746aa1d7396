#!/bin/bash
# H11; S4, S6. A job flushes each of 10 steps. Both workers are killed, and the sender repeats the same steps from its
# checkpoint at step 5. Its first flush fails with `aborted` at the timeout. CONTROL=1 kills only the sender.
exec "$(dirname "$0")/../lib/workers" <<'PY'
def steps(sender, numbers):
    return all(sender.send(data=b"step %d" % number) and sender.flush() for number in numbers)

target, source = Worker(B, "r"), Worker(A, "s")
target.receiver(**DURABLE).start("drain")
sender = source.sender(B, **DURABLE)
require(steps(sender, range(5)))
checkpoint = sender.acknowledged()
require(steps(sender, range(5, 10)))
source.kill()
if not CONTROL:
    target.kill()
    Worker(B, "r").receiver(**DURABLE).start("drain")
sender = Worker(A, "s").sender(B, **DURABLE, timeout=3, resume_from=checkpoint)
result = attempt(lambda: steps(sender, range(5, 15)) and sender.finish())
verdict(result is not True, f"the restarted sender ended with {result}")
PY
