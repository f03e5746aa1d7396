#!/bin/bash
# P1: a DDP hook returns at once, and leaves a sum running in a group of its own, as methods with delayed gradients do. That sum
# has a callback that only computes. backward() waits for it all the same, and so for the slowest rank. BACKEND=gloo does not.
# CONTROL=1 attaches no callback.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
side, futures = dist.new_group(), []
def hook(state, bucket):
    future = dist.all_reduce(bucket.buffer().clone(), group=side, async_op=True).get_future()
    futures.append(future if CONTROL else future.then(lambda done: done.value()[0] / 2))
    (local := torch.futures.Future()).set_result(bucket.buffer())
    return local
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(4, 4))
model.register_comm_hook(None, hook)
for step in range(3): model(torch.ones(4)).sum().backward()
time.sleep(4 * dist.get_rank())
start = time.monotonic()
model(torch.ones(4)).sum().backward()
if dist.get_rank() == 0: verdict((took := time.monotonic() - start) > 3, f"beside a rank that is 4 s late, a step took {took:.2f} s")
torch.futures.wait_all(futures)
dist.destroy_process_group()
J
local_ranks
conclude
