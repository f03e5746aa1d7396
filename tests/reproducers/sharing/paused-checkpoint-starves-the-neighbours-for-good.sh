#!/bin/bash
# A worker goes on training while a thread streams its checkpoint through the same endpoint. The checkpoint's
# receiver is stopped for 2 s. From then on that stream bids about 17 instead of 1, for as long as it lasts. Another job
# on the link is judged from 2 s after the pause, as one of three flows. The control has no pause.
exec "$(dirname "$0")/../lib/group_bench" <<'PY'
rate, size, stop = 100, 700_000, 36
net = dumbbell("ab", rate).hosts("right", "store").build()
net.worker("a2", port=7100, sources="gradients")
store = net.worker("store", port=7100, sources="checkpoint")
options = dict(peer=net.address("a2") + ":7100", store=net.address("store") + ":7100", burst=235_000, compute=300)
saver = start(net, "a", "saver", save_at=3, stop=stop + 2, **options)
neighbour = net.job("b", "b2", burst=size, compute=200, jitter=2, stop=stop)
net.at(6)
if not CONTROL:
    freeze(store, 2000)
bursts = neighbour.bursts(10)
print("the checkpoint's median weight:", median(float(line.split()[1]) for line in open(saver.path).readlines()[32:]))
judge("the neighbour", bursts, share_time(size, rate, 3))
PY
