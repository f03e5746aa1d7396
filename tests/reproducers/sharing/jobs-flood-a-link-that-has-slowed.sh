#!/bin/bash
# The link of two jobs slows from 500 to 20 Mbit/s. Each goes on opening its bursts by the best rate that it once had,
# and sends about as much again as its data. They are judged from 12 s later. In the control the link was always slow.
exec "$(dirname "$0")/../lib/bench" <<'PY'
net = dumbbell("ab", 500, buffer=4).build()
if CONTROL:
    net.shape("left", "right", 20, buffer=100)
jobs = [net.job(name, name + "2", burst=MB, compute=100, stop=30) for name in "ab"]
net.at(2)
net.shape("left", "right", 20, buffer=100)
sent = resent = 0
for job in jobs:
    job.bursts()
    late = [burst for burst in job.all if burst[0] >= 14]
    sent += MB * (len(late) - 1)
    resent += late[-1][3] - late[0][3]
verdict(resent > sent / 5, f"the jobs sent {resent / sent:.0%} of their data again")
PY
