#!/bin/bash
# A DDP hook leaves a sum running, whose callback takes half a second on rank 0 and then sums again. After backward(), the job
# excludes rank 2. The change should give the callback 2 s. It gives none, so the second sum fails.
# CONTROL=1 attaches the callback after backward().
. "$(dirname "$0")/../lib/jobs.sh"
export WORLD_SIZE=3
cat >job.py <<'J'
import datetime, os, time, torch, torch.distributed as dist
from taketurns_torch import elastic
from check import *
dist.init_process_group("taketurns", timeout=datetime.timedelta(seconds=15))
rank, side, left = dist.get_rank(), dist.new_group(), []
def report(_):
    time.sleep(0.5 if rank == 0 else 0)
    dist.all_reduce(torch.ones(5))
def hook(_, bucket):
    future = dist.all_reduce(bucket.buffer().div_(3), async_op=True).get_future().then(lambda done: done.value()[0])
    time.sleep(0.3 if rank == 2 else 0)
    left.append(dist.all_reduce(torch.ones(1), group=side, async_op=True).get_future())
    if not CONTROL:
        left.append(left[0].then(report))
    return future
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(8, 8))
model.register_comm_hook(None, hook)
model(torch.ones(8)).sum().backward()
if CONTROL:
    left.append(left[0].then(report))
if rank == 2:
    time.sleep(3)
    os._exit(0)
elastic.shrink([2])
try:
    dist.all_reduce(torch.ones(1))
    left[1].wait()
    verdict(False, f"rank {rank} has made its report, and summed in the new group")
except RuntimeError as error:
    verdict(True, f"rank {rank}: {str(error).splitlines()[0]}")
dist.destroy_process_group()
J
local_ranks
conclude
