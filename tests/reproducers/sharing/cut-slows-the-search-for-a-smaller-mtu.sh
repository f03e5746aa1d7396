#!/bin/bash
# S9, N6. A link is cut for 2 s, and comes back over a route that silently drops packets over 1,200 bytes. The losses
# during the cut count as a run of lost data, so each round of the fallback to a smaller MTU waits 50 ms for its tail
# probe, though the peer answers at once. Data should move within 250 ms. In the control, the MTU falls without a cut.
exec "$(dirname "$0")/../lib/bench" <<'PY'
net = dumbbell("a", 0).build()
jobs = [net.job("a", "a2", burst=1300, compute=20, nic=100, stop=4) for _ in range(9)]
net.at(1)
net.drop("left", "" if CONTROL else "meta length gt 0")
net.at(3)
net.drop("left", f"meta length gt {setting('MTU', 1200)}")
repaired = time.monotonic() - net.origin
waits = []
for job in jobs:
    job.bursts()
    ends = [began + took / 1e3 - repaired for began, took, *_ in job.all]
    waits.append(round(1e3 * min(end for end in ends if end > 0.03)))
late = sum(wait > 250 for wait in waits)
verdict(late >= 3, f"{late} of {len(jobs)} flows took over 250 ms to deliver a packet: {sorted(waits)}")
PY
