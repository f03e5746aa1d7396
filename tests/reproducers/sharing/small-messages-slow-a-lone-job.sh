#!/bin/bash
# A lone job, with a round trip of 2 ms, sends 30 messages of 200 bytes during each of its pauses.
# The control only pauses.
exec "$(dirname "$0")/../lib/bench" <<'PY'
net = dumbbell("a", 200, nic=200, delay=1).build()
traffic = dict(burst=MB, compute=250) if CONTROL else dict(burst=[MB] + [200] * 30, compute=6)
job = net.job("a", "a2", nic=200, declare=0, stop=10, **traffic)
judge("the lone job", job.bursts(2, size=MB), share_time(MB, 200))
PY
