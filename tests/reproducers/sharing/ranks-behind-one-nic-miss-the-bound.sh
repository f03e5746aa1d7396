#!/bin/bash
# U1. Each of two hosts has eight workers with the default settings behind one NIC. All send to the other host at the same
# moment, with sizes of 0.2 to 1.6 MB. In the control, they state the rate of the NIC.
exec "$(dirname "$0")/../lib/bench" <<'PY'
for rounds_left in range(5, -1, -1):
    net = Net().link("one", "two", 400).build()
    options = dict(period=300, declare=0, nic=400 if CONTROL else 0, stop=6)
    ways = [("one", "two"), ("two", "one")]
    jobs = [[net.job(*way, burst=200_000 * size, **options) for way in ways] for size in range(1, 9)]
    for job in jobs[0]:
        is_last = not rounds_left and job is jobs[0][-1]
        judge("the smallest worker", job.bursts(), share_time(200_000, 400, 8), is_last=is_last, known=0.6)
    net.close()
PY
