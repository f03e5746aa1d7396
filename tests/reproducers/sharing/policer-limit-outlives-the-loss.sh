#!/bin/bash
# A lone job with short bursts loses 30% of its packets for 4 s. It is judged from 1 s after the repair.
# The control loses nothing.
exec "$(dirname "$0")/../lib/bench" <<'PY'
net = dumbbell("a", 400, nic=400).build()
job = net.job("a", "a2", burst=MB // 2, compute=200, nic=400, stop=12)
net.at(1)
net.lose("right", "a2", 0 if CONTROL else 30)
net.at(5)
net.lose("right", "a2", 0)
judge("after the repair", job.bursts(6), share_time(MB // 2, 400))
PY
