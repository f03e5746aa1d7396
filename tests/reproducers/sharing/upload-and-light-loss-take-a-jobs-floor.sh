#!/bin/bash
# B3. Two jobs share one link, whose short buffer overflows now and then. The receiver of one also uploads a large file of
# declared size, over a link of its own. Its sender then counts as far ahead of its job, and loss lowers its floor
# for a while, so that some bursts are late. BUFFER=10 LOSS=0.5 shows the same with a bad cable in place of the
# short buffer. In the control, the receiver uploads nothing.
exec "$(dirname "$0")/../lib/bench" <<'PY'
BUFFER = setting("BUFFER", 0.5)
net = dumbbell("ab", 100, BUFFER, nic=200).link("b2", "store", 20).build()
net.lose("right", "b2", setting("LOSS", 0.0))
net.worker("store", port=7100, sources="b2")
upload = {} if CONTROL else dict(name="b2", peers=net.address("store") + ":7100", burst=200 * MB, stop=1)
net.job("a", "a2", burst=MB, compute=0, stop=18)
job = net.job("b", "b2", burst=MB, compute=200, stop=15, receiver=upload)
judge("the job whose receiver uploads", job.bursts(1), share_time(MB, 100, 2), BUFFER, known=0.3)
PY
