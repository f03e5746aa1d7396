#!/bin/bash
# H2; S19, B2. The sender flushes each message, and the receiver commits every fourth. Each waits for the other, and both
# stay `flowing` long past the streams' timeout of 2 s. A stall or an error at either end would be right.
# CONTROL=1 commits every message.
exec "$(dirname "$0")/../lib/workers" <<'PY'
receiver = Worker(B).receiver(timeout=2)
receiver.start("drain", every=1 if CONTROL else 4)
sender = Worker(A).sender(B, timeout=2)
require(sender.send(data=b"step"))
result = attempt(sender.flush, wait=8)
states = [sender.status().state, receiver.status().state]
verdict(result == "deadline" and states == ["flowing"] * 2, f"the two ends are {states}; the flush ended with {result}")
PY
