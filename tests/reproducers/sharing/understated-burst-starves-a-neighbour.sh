#!/bin/bash
# Two jobs send bursts of 4 MB over one link of 200 Mbit/s, where an equal share takes 334 ms and the bound is 511 ms. The
# neighbour pauses for only 10 ms, and declares a hundredth of its burst. In the control, it declares the truth.
exec "$(dirname "$0")/../lib/bench" <<'PY'
net = dumbbell("a", 200).build()
net.shape("left", "right", 200, buffer=11.3, bucket=1.3)
honest = net.job("a", "a2", burst=4 * MB, message=4 * MB, compute=300, start=0.3, stop=15)
other = net.job("a", "a2", burst=4 * MB, message=4 * MB, compute=10, stop=15, declare=4 * MB * (1 if CONTROL else 0.01))
bursts = honest.bursts()[2:-1]
verdict(
    max(bursts) > 511,
    f"the neighbour's bursts took {mean(other.bursts()[2:-1]):.0f} ms; the honest job's took {mean(bursts):.0f} ms on "
    f"average and {max(bursts):.0f} ms at worst, against a bound of 511 ms",
)
PY
