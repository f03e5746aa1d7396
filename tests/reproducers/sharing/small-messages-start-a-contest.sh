#!/bin/bash
# Three equal jobs send their bursts as messages of 500 bytes. In about one round of three they take each other for TCP,
# and then overflow the buffer for good. The control sends large messages.
exec "$(dirname "$0")/../lib/bench" <<'PY'
for rounds_left in range(3, -1, -1):
    net = dumbbell("abc", 100).build()
    options = dict(burst=MB, message=MB if CONTROL else 500, compute=100, jitter=2, stop=9)
    jobs = [net.job(name, name + "2", **options) for name in "abc"]
    sent = MB * sum(len(job.bursts()) for job in jobs)
    part = sum(job.all[-1][3] for job in jobs) / sent
    verdict(part > 0.1, f"the jobs sent {part:.0%} of their data again", is_last=not rounds_left)
    net.close()
PY
