#!/bin/bash
# S6: "The receiver can check at its current position and at its last 8,192 commits, also after a restart." It commits
# each of 5,000 messages, faster than its disk saves. Each save then holds only a sample of the places. Both ends are
# killed. The sender starts again from an earlier checkpoint, and flushes every 100 messages, which fails both ends with
# `aborted`. CONTROL=1 kills only the sender.
exec "$(dirname "$0")/../lib/workers" <<'PY'
OPTIONS = {"durable": 1, "timeout": 3}
one, two = Worker(A, "s"), Worker(B, "r")
sender, receiver = one.sender(B, **OPTIONS), two.receiver(**OPTIONS)
sender.send(data=b"step", times=5000)
sleep(0.5)
receiver.start("drain", quiet=1)
require(sender.flush())
one.kill()
if not CONTROL:
    two.kill()
    Worker(B, "r").receiver(**OPTIONS).start("drain", quiet=1)
sender = Worker(A, "s").sender(B, resume_from=START, **OPTIONS)
repeated, result = 0, True
while result is True and repeated < 5000:
    repeated += 100
    result = attempt(lambda: sender.send(data=b"step", times=100) and sender.flush())
verdict(result is not True, f"the flush after {repeated} of 5000 repeated messages: {result}")
PY
