#!/bin/bash
# A DDP hook leaves a sum running with a callback, which takes a while on rank 0. Both ranks get a signal while they are in the
# next blocking all_reduce, and their handler sums a flag. It should run once that call has returned. On rank 0 it runs
# before the call begins, so the loss is added to the flag, with no error. CONTROL=1 attaches no callback.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, signal, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank, side, flag = dist.get_rank(), dist.new_group(), torch.ones(1)
signal.signal(signal.SIGALRM, lambda *_: dist.all_reduce(flag))
def hook(_, bucket):
    future = dist.all_reduce(bucket.buffer().div_(2), async_op=True).get_future().then(lambda done: done.value()[0])
    statistics = dist.all_reduce(torch.ones(16 << 20), group=side, async_op=True)
    if not CONTROL:
        statistics.get_future().then(lambda _: time.sleep(2 if rank == 0 else 0))
    return future
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(8, 8))
model.register_comm_hook(None, hook)
model(torch.ones(8)).sum().backward()
loss = torch.full((1,), 100.0)
signal.setitimer(signal.ITIMER_REAL, 1)
dist.all_reduce(loss)
time.sleep(1.5)
verdict((loss.item(), flag.item()) != (200, 2), f"rank {rank} has a loss of {loss.item()} and a flag of {flag.item()}")
dist.destroy_process_group()
J
local_ranks
conclude
