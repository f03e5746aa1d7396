#!/bin/bash
# P11: every rank attaches the same function to the same future, and "the backend keeps the second rule for you". Rank 0 alone first
# waits for the sum (not for a callback), to time it. The ranks fail with "the ranks differ". CONTROL=1 does not wait.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank = dist.get_rank()
def clip(done):
    dist.all_reduce(norm := done.value()[0].norm())
    return done.value()[0] / norm
def hook(_, bucket):
    work = dist.all_reduce(bucket.buffer(), async_op=True)
    if rank == 0 and not CONTROL:
        work.wait()
    return work.get_future().then(clip)
layers = torch.nn.Sequential(*(torch.nn.Linear(96, 96) for _ in range(8)))
model = torch.nn.parallel.DistributedDataParallel(layers, bucket_cap_mb=0.03)
model.register_comm_hook(None, hook)
try:
    for step in range(20):
        model(torch.ones(96)).sum().backward()
    verdict(False, f"rank {rank} has finished")
except RuntimeError as error:
    verdict(True, f"rank {rank}, step {step}: {str(error).splitlines()[0]}")
dist.destroy_process_group()
J
local_ranks
conclude
