#!/bin/bash
# A program waits for a collective, frees the tensor's memory by giving it other data, as sharded trainers do, and keeps the Work.
# Gloo frees the memory. Here it stays until the Work is dropped.
# Cause: Buffers holds each tensor's storage after the operation has ended. In the control the Work is dropped.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, torch, torch.distributed as dist
from check import *
def megabytes(): return int(open("/proc/self/statm").read().split()[1]) * os.sysconf("SC_PAGESIZE") >> 20
dist.init_process_group(os.environ["BACKEND"])
works, before = [], megabytes()
for _ in range(10):
    works.append(dist.all_reduce(tensor := torch.ones(10 << 20), async_op=True))
    works[-1].wait()
    tensor.data = torch.empty(0)
    if CONTROL: works.clear()
grown = megabytes() - before
verdict(grown > 200, f"rank {dist.get_rank()} has grown by {grown} MB after freeing 400 MB")
dist.barrier()
J
local_ranks
conclude
