#!/bin/bash
# U3. Four unlike jobs with the default settings overload a link with a 2 ms buffer, through NICs that are twice as fast.
# There is no other traffic. In the control, all state the rate of their NICs and the size of the buffer.
exec "$(dirname "$0")/../lib/bench" <<'PY'
tuned = dict(nic=200, budget=2) if CONTROL else {}
traffic = {"a": (4, 400), "b": (2, 20), "c": (0.5, 100), "d": (0.25, 10)}
for rounds_left in range(3, -1, -1):
    net, jobs = dumbbell("abcd", 100, buffer=2, nic=200).build(), {}
    for name, (size, compute) in traffic.items():
        learned = dict(declare=0) if name == "a" else {}
        job = net.job(name, name + "2", burst=size * MB, compute=compute, jitter=2, stop=13, **tuned, **learned)
        jobs[job] = size * MB
    judge_each(jobs, 100, buffer=2, is_last=not rounds_left, known=0.1)
    net.close()
PY
