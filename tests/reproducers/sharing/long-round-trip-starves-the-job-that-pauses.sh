#!/bin/bash
# Two jobs with like hosts, bursts and settings share one link, with a round trip of 4 ms. One computes for 200 ms
# between bursts, and the other for 5 ms. In the control, the link has no delay.
exec "$(dirname "$0")/../lib/bench" <<'PY'
net = dumbbell("ab", 200, nic=200, delay=0 if CONTROL else 2).build()
net.job("a", "a2", burst=2 * MB, compute=5, nic=200, stop=13)
job = net.job("b", "b2", burst=2 * MB, compute=200, nic=200, stop=12)
judge("the job that computes longer", job.bursts(4), share_time(2 * MB, 200, 2) + 4)
PY
