#!/bin/bash
# Two jobs share one link. The receiver of one has its core for only 4 ms in every 10, which is ample for the data.
# In the control, the receiver is as busy, but its job has the link to itself and is held to the same bound.
exec "$(dirname "$0")/../lib/bench" <<'PY'
net = dumbbell("ab", 400, nic=400).build()
if not CONTROL:
    net.job("a", "a2", burst=4 * MB, compute=0, nic=400, stop=13)
job = net.job("b", "b2", burst=4 * MB, compute=200, nic=400, stop=12)
while job.sender.poll() is None:
    freeze(job.receivers[0], 6)
    time.sleep(0.004)
judge("the job with the busy receiver", job.bursts(3), share_time(4 * MB, 400, 2) + 6)
PY
