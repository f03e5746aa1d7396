#!/bin/bash
# Four jobs of two ranks, each alone on a link, sum about 60 kB after each 100 ms of computing. For half a
# second the links lose half of their packets. The jobs take that for a policer, and their bursts are too small to show
# that it has gone. They are judged from 3 s after the repair. The control has no loss.
exec "$(dirname "$0")/../lib/group_bench" <<'PY'
rate, sizes = 100, dict(a=52_000, b=56_000, c=60_000, d=64_000)
net = Net()
for name in sizes:
    net.link(name, "router").link("router", name + "2", rate)
net.build()
jobs = {group(net, f"{name} {name}2", burst=size, compute=100, jitter=2, stop=24): size for name, size in sizes.items()}
net.at(2)
if not CONTROL:
    net.drop("router", "numgen random mod 100 lt 50")
    time.sleep(0.5)
    net.drop("router", "")
worst = max(jobs, key=lambda job: median(job.bursts(5.5)) / jobs[job])
bursts, share = worst.bursts(5.5), share_time(jobs[worst], rate)
late = unexcused(bursts, 1.5 * share + 10)
verdict(
    len(late) > 1,
    f"the worst job: {len(late)} of {len(bursts)} bursts over the bound of {1.5 * share + 10:.0f} ms; the median took "
    f"{median(bursts):.0f} ms, and {median(worst.bursts(0.5, 2)):.0f} ms before the loss",
)
PY
