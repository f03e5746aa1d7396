#!/bin/bash
# A job that declares nothing sends 8 MB, 0.5 MB and 0.5 MB in turn, with 200 ms between them, beside a busy neighbour.
# In the control, it declares each size.
exec "$(dirname "$0")/../lib/bench" <<'PY'
net = dumbbell("ab", 200, nic=200).build()
net.job("a", "a2", burst=2 * MB, compute=0, nic=200, stop=21)
sizes = {} if CONTROL else dict(declare=0)
job = net.job("b", "b2", burst=[8 * MB, MB // 2, MB // 2], compute=200, nic=200, stop=20, **sizes)
judge("the small bursts", job.bursts(4, size=MB // 2), share_time(MB // 2, 200, 2))
PY
