#!/bin/bash
# Two jobs share one link, with a round trip of 1 ms. One of them loses 3% of its packets at random on its last hop.
# The control loses nothing.
exec "$(dirname "$0")/../lib/bench" <<'PY'
net = dumbbell("ab", 200, nic=200, delay=0.5).build()
net.lose("right", "b2", 0 if CONTROL else 3)
net.job("a", "a2", burst=4 * MB, compute=0, nic=200, stop=13)
job = net.job("b", "b2", burst=1.5 * MB, compute=200, nic=200, stop=12)
judge("the job that loses packets", job.bursts(2), share_time(1.5 * MB, 200, 2) + 3, known=0.3)
PY
