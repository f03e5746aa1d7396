#!/bin/bash
# P11: a hook also sums a statistic, whose callback DDP does not need. Rank 1 is a little late with it. backward() leaves it running.
# In step 4 the callback makes a sum, which races with the loss's, although "the backend keeps the second rule for you".
# CONTROL=1 lets the sum end within the hook.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank, reported = dist.get_rank(), []
def report(done):
    if len(reported) == 4:
        time.sleep(0.05)
        dist.all_reduce(torch.ones(1))
    reported.append(done.value())
def hook(_, bucket):
    norm = bucket.buffer().norm()
    result = dist.all_reduce(bucket.buffer(), async_op=True).get_future().then(lambda done: done.value()[0])
    time.sleep(0.1 * rank)
    statistic = dist.all_reduce(norm, async_op=True).get_future()
    time.sleep(0.3 if CONTROL else 0)
    statistic.then(report)
    return result
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(8, 8))
model.register_comm_hook(None, hook)
try:
    for step in range(6):
        model(torch.ones(8)).sum().backward()
        dist.all_reduce(torch.ones(1))
    dist.destroy_process_group()
    verdict(False, f"rank {rank}: {len(reported)} of 6 callbacks have run")
except RuntimeError as error:
    verdict(True, f"rank {rank}, step {step}: {str(error).splitlines()[0]}")
J
local_ranks
conclude
