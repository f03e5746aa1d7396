#!/bin/bash
# Three equal jobs start together on a link of 200 Mbit/s that serves a queue for each sending host by turns, as CAKE's
# host isolation and shapers with a class for each tenant do. Each job then sees only its own queue, and they overlap as
# under TCP. Their iterations should take under 1.2 times as long as alone. CONTROL=1 gives them one queue.
exec "$(dirname "$0")/../lib/stretch" <<'PY'
def play():
    net = stretch("abc", rate=200, buffer=30, delay=1, fair=0 if CONTROL else 2)
    jobs = [job(net, host, burst=2 * MB, compute=200, stop=14) for host in "abc"]
    slowdown = mean(each.iteration(7) for each in jobs) / (share_time(2 * MB, 200) + 202)
    return net, slowdown > 1.2, f"iterations took {slowdown:.2f} times as long as alone"
best_of(play)
PY
