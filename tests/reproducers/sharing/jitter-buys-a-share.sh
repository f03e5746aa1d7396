#!/bin/bash
# Two jobs share a link. The one that never pauses has up to 1 ms of jitter on its own link, which raises its level and
# so its share. The control has no jitter.
exec "$(dirname "$0")/../lib/stretch" <<'PY'
open(os.environ["WORK"] + "/stalls.txt", "w").close()
net = Net().hosts("left", "a").link("b", "left", delay=0 if CONTROL else ("jitter=1",))
net.link("left", "right", 100).hosts("right", "a2", "b2").build()
net.job("b", "b2", burst=4 * MB, compute=0, stop=13)
job = net.job("a", "a2", burst=MB, compute=100, stop=12)
judge("the job without jitter", job.bursts(3), share_time(MB, 100, 2))
PY
