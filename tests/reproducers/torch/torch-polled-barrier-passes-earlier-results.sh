#!/bin/bash
# A rank all-reduces two non-contiguous tensors, and polls a barrier with is_completed(). Once it is complete, both
# results should be in place. The control waits for the barrier instead.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank, stale, steps = dist.get_rank(), 0, 30
for step in range(steps):
    large = torch.ones(3000, 3000).t()  # 36 MB
    small = torch.ones(2048, 2048).t()  # 16 MB, so that it need not wait for the other.
    if rank == 1: large, small = large.contiguous(), small.contiguous()
    dist.barrier()
    if rank == 1: time.sleep(0.1)
    dist.all_reduce(large, async_op=True)
    dist.all_reduce(small, async_op=True)
    barrier = dist.barrier(async_op=True)
    if CONTROL: barrier.wait()
    while not barrier.is_completed(): time.sleep(0.0005)
    stale += large[-1, -1].item() != 2 or small[-1, -1].item() != 2
    barrier.wait()
    assert large.eq(2).all() and small.eq(2).all()
verdict(stale, f"rank {rank} read an unreduced tensor after {stale} of {steps} completed barriers")
dist.destroy_process_group()
J
local_ranks
conclude
