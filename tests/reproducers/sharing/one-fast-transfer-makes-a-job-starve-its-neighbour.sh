#!/bin/bash
# Two jobs of two ranks share a link. After 6 s, each rank of one sends a checkpoint of 20 MB to a host in its own
# rack, which takes a fraction of a second and does not cross the link. That job then takes the rack's rate for the
# link's, and outbids the other for minutes. The other is judged from 10 s later. The control has no checkpoint.
exec "$(dirname "$0")/../lib/group_bench" <<'PY'
rate, size, stop = 100, 1_170_000, 56
net = dumbbell("ab", rate).hosts("left", "store").hosts("right", "store2").build()
checkpoint = dict(save=20 * MB, save_at=1e9 if CONTROL else 6)
group(net, "a a2", "store store2", burst=4 * size, compute=1000, jitter=2, stop=stop, **checkpoint)
neighbour = group(net, "b b2", burst=size, compute=200, jitter=2, stop=stop)
judge("the neighbour", neighbour.bursts(16), share_time(size, rate, 2))
PY
