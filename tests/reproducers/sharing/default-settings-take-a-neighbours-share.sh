#!/bin/bash
# Two jobs on like hosts share one link. One states the rate of its NIC, and the other has the default settings.
# In the control, both state it.
exec "$(dirname "$0")/../lib/bench" <<'PY'
net = dumbbell("ab", 100, nic=100).build()
net.job("a", "a2", burst=MB, compute=0, nic=100 if CONTROL else 0, stop=11)
tuned = net.job("b", "b2", burst=MB, compute=200, nic=100, stop=10)
judge("the job that states its rate", tuned.bursts(2), share_time(MB, 100, 2))
PY
