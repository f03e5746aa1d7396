#!/bin/bash
# A DDP hook leaves a sum running, whose callback completes a future of the program's. The next step's hook attaches a second
# stage to that future, which starts a collective. Rank 1 is a little late, so only rank 0's backward() leaves the callback.
# The second stage should run in the same place on both. It does not, and "the ranks differ". CONTROL=1 has no late rank.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank, side, previous = dist.get_rank(), dist.new_group(), None
def hook(_, bucket):
    global previous
    if previous:
        previous.then(lambda done: dist.broadcast(done.value(), 0))
    future = dist.all_reduce(bucket.buffer().div_(2), async_op=True).get_future().then(lambda done: done.value()[0])
    previous = current = torch.futures.Future()
    time.sleep(0.3 if rank == 1 and not CONTROL else 0)
    summed = dist.all_reduce(torch.ones(1), group=side, async_op=True).get_future()
    summed.then(lambda done: current.set_result(done.value()[0]))
    time.sleep(0.3 if rank == 1 or CONTROL else 0)
    return future
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(8, 8))
model.register_comm_hook(None, hook)
try:
    for step in range(4):
        model(torch.ones(8)).sum().backward()
        dist.all_reduce(torch.ones(1))
    verdict(False, f"rank {rank} has trained")
except RuntimeError as error:
    verdict(True, f"rank {rank}: {str(error).splitlines()[0]}")
dist.destroy_process_group()
J
local_ranks
conclude
