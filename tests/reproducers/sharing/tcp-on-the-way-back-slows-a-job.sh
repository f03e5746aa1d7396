#!/bin/bash
# CUBIC fills a buffer of 50 ms on a lone job's way back. The job's share is its time alone and one such round trip.
# The control has no TCP.
exec "$(dirname "$0")/../lib/bench" <<'PY'
net = dumbbell("at", 100, buffer=50).build()
if not CONTROL:
    net.tcp("t2", "t", 1, 16)
job = net.job("a", "a2", burst=MB, compute=100, stop=14)
judge("the lone job", job.bursts(3), share_time(MB, 100) + 50)
PY
