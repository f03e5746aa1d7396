#!/bin/bash
# U3. Four jobs with the default settings share a link whose rate halves after 2 s. They are judged by the lower rate.
# In the control, the link keeps its rate, and the jobs state that rate and the size of the buffer.
exec "$(dirname "$0")/../lib/bench" <<'PY'
tuned = dict(nic=100, budget=4) if CONTROL else {}
traffic = {"a": (1, 100), "b": (0.5, 10), "c": (2, 10), "d": (2, 10)}
rate = 100 if CONTROL else 50
for rounds_left in range(2, -1, -1):
    net, jobs = dumbbell("abcd", 100, buffer=4, nic=100).build(), {}
    for name, (size, compute) in traffic.items():
        jobs[net.job(name, name + "2", burst=size * MB, compute=compute, jitter=2, stop=16, **tuned)] = size * MB
    net.at(2)
    net.shape("left", "right", rate, buffer=4)
    judge_each(jobs, rate, buffer=4, after=4, is_last=not rounds_left, known=0.2)
    net.close()
PY
