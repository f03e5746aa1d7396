#!/bin/bash
# A DDP hook leaves a sum running. Its callback saves something, which takes 4 s on rank 0, and then makes a barrier. The
# program's next collective should wait for that. After 3 s it goes first, and the job fails with "the ranks differ".
# CONTROL=1 saves in 1 s. THREAD=1 does too, but has a worker thread make the next collective, which does not wait at all.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import concurrent.futures, os, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank, side, by_thread = dist.get_rank(), dist.new_group(), "THREAD" in os.environ
def save(_):
    time.sleep(0 if rank else 1 if CONTROL or by_thread else 4)
    dist.barrier()
def hook(_, bucket):
    future = dist.all_reduce(bucket.buffer().div_(2), async_op=True).get_future().then(lambda done: done.value()[0])
    dist.all_reduce(torch.ones(16 << 20), group=side, async_op=True).get_future().then(save)
    return future
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(8, 8))
model.register_comm_hook(None, hook)
model(torch.ones(8)).sum().backward()
try:
    if by_thread:
        time.sleep(0.7)
        concurrent.futures.ThreadPoolExecutor(1).submit(dist.all_reduce, torch.ones(1)).result()
    else:
        dist.all_reduce(torch.ones(1))
    verdict(False, f"rank {rank} has summed its loss")
except dist.DistBackendError as error:
    verdict(True, f"rank {rank}: {error}")
dist.destroy_process_group()
J
local_ranks
conclude
