#!/bin/bash
# U3. Five unlike jobs overload a link with a 40 ms buffer, through NICs that are four times as fast. Their settings are
# right, and there is no other traffic. In the control, the NICs are as fast as the link.
exec "$(dirname "$0")/../lib/bench" <<'PY'
nic = 200 if CONTROL else 800
net = dumbbell("abcde", 200, buffer=40, nic=nic).build()
traffic = {"a": (4, 20), "b": (8, 20), "c": (2, 10), "d": (8, 200), "e": (0.5, 20)}
jobs = {}
for name, (size, compute) in traffic.items():
    learned = dict(declare=0) if name in "bde" else {}
    job = net.job(name, name + "2", burst=size * MB, compute=compute, jitter=2, nic=nic, budget=40, stop=16, **learned)
    jobs[job] = size * MB
judge_each(jobs, 200, buffer=40, known=0.1)
PY
