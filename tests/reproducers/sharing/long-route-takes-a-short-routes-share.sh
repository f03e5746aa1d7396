#!/bin/bash
# Two like jobs share one link. One of them reaches it over three more trunks, which are empty.
# In the control, both are attached to the router of the shared link.
exec "$(dirname "$0")/../lib/bench" <<'PY'
net = dumbbell("b", 100, nic=100).link("left", "r1").link("r1", "r2").link("r2", "r3")
net.hosts("left" if CONTROL else "r3", "a", nic=100).hosts("right", "a2").build()
net.job("a", "a2", burst=MB, compute=0, nic=100, stop=11)
short = net.job("b", "b2", burst=MB, compute=20, nic=100, declare=0, stop=10)
judge("the job on the short route", short.bursts(2), share_time(MB, 100, 2))
PY
