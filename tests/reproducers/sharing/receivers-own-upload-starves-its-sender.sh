#!/bin/bash
# Two jobs share one link. The receiver of one also uploads a large file of declared size, over a link of its own.
# In the control, it uploads nothing.
exec "$(dirname "$0")/../lib/bench" <<'PY'
net = dumbbell("ab", 200, nic=200).link("b2", "store", 50).build()
net.worker("store", port=7100, sources="b2")
upload = {} if CONTROL else dict(name="b2", peers=net.address("store") + ":7100", burst=200 * MB, stop=1)
net.job("a", "a2", burst=2 * MB, compute=0, nic=200, stop=10)
job = net.job("b", "b2", burst=2 * MB, compute=200, nic=200, stop=9, receiver=upload)
judge("the job whose receiver uploads", job.bursts(1), share_time(2 * MB, 200, 2))
PY
