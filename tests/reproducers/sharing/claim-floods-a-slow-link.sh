#!/bin/bash
# A job shares 2 Mbit/s with CUBIC. It takes its low peak for a share, and claims far more than the link has.
# The control has no TCP.
exec "$(dirname "$0")/../lib/bench" <<'PY'
net = dumbbell("at", 2, buffer=100, delay=5).build()
if not CONTROL:
    net.tcp("t", "t2", 1, 22)
job = net.job("a", "a2", burst=100_000, compute=500, stop=20)
part = job.bursts() and job.all[-1][3] / (100_000 * len(job.all))
verdict(part > 0.5, f"the job sent {part:.0%} of its data again")
PY
