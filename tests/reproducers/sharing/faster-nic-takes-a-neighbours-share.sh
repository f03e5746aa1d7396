#!/bin/bash
# Two jobs share a link of 200 Mbit/s, and each states the true rate of its NIC: 4 Gbit/s and 200 Mbit/s.
# In the control, both NICs have 200 Mbit/s.
exec "$(dirname "$0")/../lib/bench" <<'PY'
fast = 200 if CONTROL else 4000
net = dumbbell("b", 200, nic=200).hosts("left", "a", nic=fast).hosts("right", "a2").build()
net.job("a", "a2", burst=2 * MB, compute=0, nic=fast, stop=11)
slow = net.job("b", "b2", burst=2 * MB, compute=200, nic=200, stop=10)
judge("the job with the slower NIC", slow.bursts(2), share_time(2 * MB, 200, 2))
PY
