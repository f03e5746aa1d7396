#!/bin/bash
# A DDP hook leaves a sum of statistics running in a group of its own, and divides the bucket in place in a callback of the
# future that it returns. backward() should wait for that callback, since DDP needs its collective. It is left behind the
# statistics' one, and the gradients are sums in place of averages, with no error. CONTROL=1 sums no statistics.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
side, peaks = dist.new_group(), []
def hook(_, bucket):
    future = dist.all_reduce(bucket.buffer(), async_op=True).get_future().then(lambda done: done.value()[0])
    if not CONTROL:
        counts = torch.ones(4 << 20)
        dist.all_reduce(counts, group=side, async_op=True).get_future().then(lambda _: peaks.append(counts[0].item()))
    future.add_done_callback(lambda done: done.value().div_(2))
    return future
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(64, 64, bias=False))
model.register_comm_hook(None, hook)
wrong = 0
for step in range(40):
    model.zero_grad()
    model(torch.ones(64)).sum().backward()
    wrong += bool((model.module.weight.grad != 1).any())
verdict(wrong, f"rank {dist.get_rank()} had wrong gradients in {wrong} of 40 steps")
dist.destroy_process_group()
J
local_ranks
conclude
