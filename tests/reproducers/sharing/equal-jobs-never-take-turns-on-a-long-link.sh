#!/bin/bash
# Two equal jobs load a link to 90%, with a round trip of 3 ms and NICs that are four times as fast as the link.
# Their settings are right. Taking turns would let each run almost as if alone. The control has no delay.
# The mean iteration is taken after the 50th. It must be below that of `fair`, or within 5% of a lone job.
exec "$(dirname "$0")/../lib/bench" <<'PY'
delay = 0 if CONTROL else 1.5


def iteration(policy, names="ab", stop=20, after=13):
    net = dumbbell(names, 200, nic=800, delay=delay).build()
    jobs = [net.job(n, n + "2", burst=2 * MB, compute=100, jitter=2, nic=800, policy=policy, stop=stop) for n in names]
    result = mean(job.iteration(after) for job in jobs)
    net.close()
    return result


alone, turns, fair = iteration("taketurns", "a", 6, 3), iteration("taketurns"), iteration("fair")
verdict(
    turns > max(0.99 * fair, 1.05 * alone),
    f"an iteration took {turns:.0f} ms under taketurns, {fair:.0f} ms under fair, and {alone:.0f} ms alone",
)
PY
