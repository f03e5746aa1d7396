#!/bin/bash
# pytorch.md#signals: a handler may save a checkpoint, since it runs after backward() with DDP hooks and after async collectives.
# A hook leaves a sum of statistics running, whose callback updates two counters. The handler runs between the two updates.
# CONTROL=1 lets the sum end within the hook.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, signal, time, torch, torch.distributed as dist
from check import *
dist.init_process_group("taketurns")
rank, counters, saved = dist.get_rank(), torch.zeros(2), []
signal.signal(signal.SIGALRM, lambda *_: saved.append(counters.tolist()))
def count(_):
    counters[0] += 1
    time.sleep(0.05)
    counters[1] += 1
def hook(_, bucket):
    result = dist.all_reduce(bucket.buffer(), async_op=True).get_future().then(lambda done: done.value()[0])
    time.sleep(0.1 * rank)
    statistic = dist.all_reduce(torch.ones(1), async_op=True).get_future()
    if CONTROL:
        statistic.wait()
    statistic.then(count)
    return result
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(8, 8))
model.register_comm_hook(None, hook)
signal.setitimer(signal.ITIMER_REAL, 0.02, 0.02)
for step in range(8):
    model(torch.ones(8)).sum().backward()
    time.sleep(0.2)
signal.setitimer(signal.ITIMER_REAL, 0)
torn = sum(first != second for first, second in saved)
verdict(torn, f"rank {rank}: {torn} of {len(saved)} checkpoints are torn")
dist.destroy_process_group()
J
local_ranks
conclude
