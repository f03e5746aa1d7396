#!/bin/bash
# A link of 200 Mbit/s has a queue for each five-tuple, as under fq_codel, fq and CAKE. One job sends long bursts, and a
# CUBIC connection sends 1 MB after each pause. The job's 32 source ports get a queue each. CUBIC's bursts should
# take under twice their equal-share time. CONTROL=1 gives the job one port.
exec "$(dirname "$0")/../lib/stretch" <<'PY'
def play():
    net = stretch("ab", rate=200, buffer=100, fair=1, codel=5, delay=1)
    ours = job(net, "a", burst=20 * MB, compute=0, stop=7, paths=1 if CONTROL else 0)
    ratio = median(job(net, "b", "cubic", start=1, burst=MB, compute=100, stop=6).bursts()) / share_time(MB, 200, 2)
    ours.bursts()
    return net, ratio > 2, f"CUBIC's bursts took {ratio:.2f} times their equal-share time"
best_of(play)
PY
