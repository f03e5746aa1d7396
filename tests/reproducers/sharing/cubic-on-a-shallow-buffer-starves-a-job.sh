#!/bin/bash
# U2. A job with the right settings shares a link and its 1 ms buffer with one connection of kernel CUBIC.
# In the control, the neighbour is a Taketurns flow that never pauses.
# All the processes share two cores, in the control too. With a core for each, the fault did not show.
exec "$(dirname "$0")/../lib/bench" <<'PY'
share_two_cores()
net = dumbbell("ab", 200, buffer=1, nic=200).build()
if CONTROL:
    net.job("a", "a2", burst=1000 * MB, declare=0, nic=200, budget=1, stop=1)
else:
    net.tcp("a", "a2", 0, 14)
job = net.job("b", "b2", burst=MB, compute=200, nic=200, budget=1, stop=12)
judge("the job", job.bursts(2), share_time(MB, 200, 2), buffer=1)
PY
