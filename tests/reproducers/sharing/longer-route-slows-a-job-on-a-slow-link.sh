#!/bin/bash
# A lone job on a link of 10 Mbit/s gets a route that is 36 ms longer, and takes that for a queue for good. A flow with so
# low a peak never believes that it has seen the link. In the control the route is always the longer one.
exec "$(dirname "$0")/../lib/bench" <<'PY'
net = Net().hosts("left", "a").link("left", "mid", 10, buffer=100).hosts("right", "a2")
net.link("mid", "far", delay=18, routed=bool(CONTROL)).link("far", "right").link("mid", "right", routed=not CONTROL).build()
job = net.job("a", "a2", burst=MB / 2, compute=500, stop=18)
net.at(2)
net.route("far", "a", "mid")
net.route("mid", "a2", "far")
net.route("right", "a", "far")
judge("from 4 s after the change", job.bursts(6), share_time(MB / 2, 10) + 36)
PY
