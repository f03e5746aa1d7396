#!/bin/bash
# B3. Two jobs that state NICs of 3 Gbit/s share 300 Mbit/s with one CUBIC connection, over a round trip of 3 ms and a
# buffer of 10 ms. In the control, there is no TCP.
exec "$(dirname "$0")/../lib/bench" <<'PY'
net = dumbbell("abt", 300, delay=1.5).build()
if not CONTROL:
    net.tcp("t", "t2", 0, 13)
jobs = [net.job(name, name + "2", burst=3 * MB, compute=100, jitter=1, nic=3000, stop=12) for name in "ab"]
bursts = [took for job in jobs for took in job.bursts(2.5)]
judge("the two jobs", bursts, share_time(3 * MB, 300, 3) + 3, known=0.2)
PY
