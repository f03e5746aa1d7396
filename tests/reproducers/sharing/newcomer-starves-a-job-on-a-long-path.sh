#!/bin/bash
# Two like jobs send bursts of 10 MB without a pause, over 200 Mbit/s with a round trip of 20 ms and 50 ms of buffer. The
# second starts 2.3 s after the first, and takes most of the link for seconds. Every burst after its first should keep
# the bound, in each of two rounds. CONTROL=1 makes the round trip 2 ms.
exec "$(dirname "$0")/../lib/stretch" <<'PY'
delay = 1 if CONTROL else 10
share = share_time(10 * MB, 200, 2) + 2 * delay
def play():
    worst = 0
    for is_last in (False, True):
        net = stretch("ab", rate=200, buffer=50, delay=delay)
        first, second = (job(net, host, start=start, burst=10 * MB, compute=0, stop=8) for host, start in (("a", 0), ("b", 2.3)))
        worst = max(worst, *first.bursts(1), *second.bursts()[1:])
        if is_last or worst > 1.5 * share + 50:
            return net, worst > 1.5 * share + 50, f"the worst burst took {worst / share:.2f} times its equal-share time"
        net.close()
best_of(play)
PY
