#!/bin/bash
# Two jobs share one link. After 2 s, the route of one grows by 0.8 ms, before the shared link.
# In the control, the route stays.
exec "$(dirname "$0")/../lib/bench" <<'PY'
net = dumbbell("ab", 200, nic=200).link("b", "far", 200, 20, routed=False).link("far", "left", delay=0.8).build()
net.job("a", "a2", burst=2 * MB, compute=0, nic=200, stop=13)
moved = net.job("b", "b2", burst=2 * MB, compute=200, nic=200, stop=12)
net.at(2)
if not CONTROL:
    net.route("b", "b2", "far")
judge("from 2 s after the change", moved.bursts(4), share_time(2 * MB, 200, 2) + 1)
PY
