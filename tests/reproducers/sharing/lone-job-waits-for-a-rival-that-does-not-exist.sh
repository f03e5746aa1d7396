#!/bin/bash
# A job of two ranks sums 176 kB after each 50 ms of computing, alone on a link of 50 Mbit/s. Nothing happens to
# it. Sooner or later it decides that it shares a queue for each host, and from then on it pauses in every burst. Five
# such jobs run side by side on links of their own. Three of them begin with five larger bursts, which can hasten it.
# A sixth has the policy `fair`, and meets the same stalls. In the control, all have that policy.
exec "$(dirname "$0")/../lib/group_bench" <<'PY'
rate, size, stop = 50, 176_000, 50
policies = ["fair"] + 5 * ["fair" if CONTROL else "taketurns"]
bursts = 3 * [size] + 3 * [5 * [2 * size] + 1000 * [size]]
nets = [dumbbell("a", rate).build() for _ in policies]
fair, *jobs = [
    group(net, "a a2", burst=burst, compute=50, jitter=2, stop=stop, policy=policy)
    for net, burst, policy in zip(nets, bursts, policies)
]
usual, last = mean(fair.bursts(stop - 30)), [mean(job.bursts(stop - 30)) for job in jobs]
late = sum(len(unexcused(job.bursts(6), 1.5 * share_time(size, rate) + 10)) for job in jobs)
times = ", ".join(f"{each:.0f}" for each in last)
verdict(
    max(last) > 1.12 * usual,
    f"in the last 30 s the lone jobs' bursts took {times} ms, and {usual:.0f} ms under fair; {late} were late in all",
)
PY
