#!/bin/bash
# S2, S11: a reopened sender's flush waits for a receiver, since that may have lost the data. Ten messages are acknowledged,
# and both ends restart. The receiver has lost its state, and its disk fills, so it shows its empty cursor and fails. The
# sender has had no answer, but its flush returns true at the timeout. CONTROL=1 starts no receiver, and the flush fails.
exec "$(dirname "$0")/../lib/workers" <<'PY'
accept_new_peers()
target, source = Worker(B, "r"), Worker(A, "s")
target.receiver(**DURABLE).start("drain")
sender = source.sender(B, **DURABLE)
require(sender.send(data=b"step", times=10) and sender.flush())
target.kill(), source.kill()
if not CONTROL:
    shell("mkdir small && mount -t tmpfs -o size=1m none small")
    target = Worker(B, "small/r")
    shell("cat /dev/zero > small/filler 2> /dev/null || true")
sender = Worker(A, "s").sender(B, **DURABLE, timeout=2)
sleep(0.3)
if not CONTROL:
    receiver = target.receiver(**DURABLE)
result = attempt(sender.flush)
verdict(result is True, f"the receiver has 0 of 10 messages; sender {sender.status().state}; its flush: {result}")
PY
