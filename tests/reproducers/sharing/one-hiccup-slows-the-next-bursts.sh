#!/bin/bash
# A job that declares nothing sends a first bucket, computes for 60 ms, and sends the rest, beside a busy neighbour.
# In every eleventh iteration that gap lasts 1.2 s, as in a garbage collection. The control has no such hiccups.
# A burst is timed from its last bucket, and is allowed the time of both. The bursts with a hiccup are not judged.
exec "$(dirname "$0")/../lib/bench" <<'PY'
net = dumbbell("ab", 200, nic=200).build()
gaps = [60] * 10 + [60 if CONTROL else 1200]
net.job("a", "a2", burst=2 * MB, compute=0, nic=200, stop=31)
job = net.job("b", "b2", burst=2 * MB, buckets=2, parts=[0.18, 0.82], gap=gaps, compute=250, declare=0, nic=200, stop=30)
later = [Burst(took - 60, took.began + 0.06) for step, took in enumerate(job.bursts()) if step > 10 and step % 11 < 7]
judge("the seven bursts after each hiccup", later, share_time(2 * MB, 200, 2))
PY
