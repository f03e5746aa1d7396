#!/bin/bash
# Three jobs share a link of 250 kbit/s. Each small burst goes at once, and the flows then take each other for TCP.
# The control has one job.
exec "$(dirname "$0")/../lib/bench" <<'PY'
net = dumbbell("abc", 0.25, buffer=500).build()
jobs = [net.job(name, name + "2", burst=20_000, compute=500, stop=15) for name in ("a" if CONTROL else "abc")]
sent = 20_000 * sum(len(job.bursts()) for job in jobs)
resent = sum(job.all[-1][3] for job in jobs)
verdict(resent > sent / 2, f"the jobs sent {resent / sent:.0%} of their data again")
PY
