#!/bin/bash
# S4: a receiver commits ten messages at once, and both ends are killed before the sender has heard of it. The sender
# flushes by the clock, so its rerun flushes after the fifth. Neither disk has a digest for that place, and the flush
# fails with `aborted`. In the control the rerun flushes after the tenth.
exec "$(dirname "$0")/../lib/workers" <<'PY'
one, two = Worker(A, "s"), Worker(B, "r")
sender, receiver = one.sender(B, **DURABLE), two.receiver(**DURABLE)
sender.send(data=b"step", times=10)
end = [receiver.receive() for _ in range(10)][-1].end
one.kill()
receiver.start_commit(place=end)
require(until(lambda: receiver.committed().messages == 10))
two.kill()
Worker(B, "r").receiver(**DURABLE).start("drain")
sender = Worker(A, "s").sender(B, resume_from=START, timeout=3, **DURABLE)
sender.send(data=b"step", times=10 if CONTROL else 5)
result = attempt(sender.flush)
verdict(result is not True, f"the rerun's flush: {result}")
PY
