#!/bin/bash
# U4. Two jobs that state their rates share a port that drops what exceeds 200 Mbit/s, with a bucket of 5 ms.
# In the control, that port has a queue instead.
exec "$(dirname "$0")/../lib/bench" <<'PY'
for rounds_left in range(5, -1, -1):
    net = dumbbell("ab", 200, nic=200).build()
    if not CONTROL:
        net.shape("left", "right", 200, buffer=0, bucket=5)
    large = net.job("a", "a2", burst=8 * MB, compute=100, jitter=2, declare=0, nic=200, stop=9)
    small = net.job("b", "b2", burst=MB, compute=100, jitter=2, nic=200, stop=8)
    judge_each({large: 8 * MB, small: MB}, 200, after=2, is_last=not rounds_left)
    net.close()
PY
