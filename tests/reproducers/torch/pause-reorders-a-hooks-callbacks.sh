#!/bin/bash
# A DDP hook's callbacks each compute, and then sum. The first takes 2 s for that, and rank 1 is paused for 32 s meanwhile, which
# is less than `silence`. The job should go on. The frozen time counts as the callback's wait, so the next one's sum goes
# first, and "the ranks differ". CONTROL=1 pauses for 5 s.
LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank = dist.get_rank()
def compute(slices):
    for _ in range(slices):
        time.sleep(0.1)
def hook(_, bucket):
    index, gradients = bucket.index(), bucket.buffer()
    def compress_and_sum(_):
        if step == 2 and index == 0:
            compute(10)
            if rank == 1:
                os.system(f"(kill -STOP {os.getpid()}; sleep {5 if CONTROL else 32}; kill -CONT {os.getpid()}) &")
            compute(10)
        dist.all_reduce(gradients.div_(2))
        return gradients
    return dist.all_reduce(gradients.abs().max(), dist.ReduceOp.MAX, async_op=True).get_future().then(compress_and_sum)
model = torch.nn.Sequential(*(torch.nn.Linear(600, 600, bias=False) for _ in range(2)))
model = torch.nn.parallel.DistributedDataParallel(model, bucket_cap_mb=1)
model.register_comm_hook(None, hook)
try:
    for step in range(4):
        model(torch.ones(600)).sum().backward()
    verdict(False, f"rank {rank} has trained")
except RuntimeError as error:
    verdict(True, f"rank {rank}: {str(error).splitlines()[0]}")
dist.destroy_process_group()
J
local_ranks
conclude
