#!/bin/bash
# A long transfer and a periodic job, both with the default settings, share a link with a 40 ms buffer. CUBIC crosses it
# from 2 s to 4 s. The job is judged from 6 s. The control has no TCP.
exec "$(dirname "$0")/../lib/bench" <<'PY'
for rounds_left in range(2, -1, -1):
    net = dumbbell("abt", 100, buffer=40, nic=100).build()
    job = net.job("b", "b2", burst=MB, compute=200, stop=15)
    net.job("a", "a2", burst=1000 * MB, declare=0, start=1, stop=2)
    if not CONTROL:
        net.tcp("t", "t2", 2, 4)
    judge("from 2 s after TCP has gone", job.bursts(6), share_time(MB, 100, 2), 40, is_last=not rounds_left)
    net.close()
PY
