#!/bin/bash
# A job shares a link with one CUBIC connection whose receiver has a 32 KB socket buffer. That window keeps a steady
# queue, far below the 10 ms of the buffer. In the control, the neighbour is a Taketurns job that never pauses.
# All the processes share two cores, in the control too. With a core for each, the fault did not show.
exec "$(dirname "$0")/../lib/bench" <<'PY'
share_two_cores()
net = dumbbell("ab", 200, nic=200).build()
if CONTROL:
    net.job("a", "a2", burst=1000 * MB, declare=0, nic=200, stop=1)
else:
    net.tcp("a", "a2", 0, 12, "cubic", window=32_000)
job = net.job("b", "b2", burst=2 * MB, compute=200, nic=200, stop=10)
judge("the job", job.bursts(2), share_time(2 * MB, 200, 2))
PY
