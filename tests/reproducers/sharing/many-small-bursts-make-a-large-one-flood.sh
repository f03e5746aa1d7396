#!/bin/bash
# A lone job sends 1 MB after each 400 messages of 2 kB, on 50 Mbit/s with a buffer of 10 ms. The flow must not
# doubt its peak, and send the large burst far too fast. The control has 30 messages.
exec "$(dirname "$0")/../lib/bench" <<'PY'
net = dumbbell("a", 50).build()
job = net.job("a", "a2", burst=[MB] + [2000] * (30 if CONTROL else 400), compute=3, jitter=0.1, stop=14)
job.bursts()
resent = [(now[3] - before[3]) / MB for before, now in zip(job.all, job.all[1:]) if now[2] == MB]
verdict(median(resent) > 0.1, f"of {len(resent)} large bursts, the median resent {median(resent):.0%} of its data, and the worst {max(resent):.0%}")
PY
