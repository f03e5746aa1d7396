#!/bin/bash
# A program computes while its collective runs, waits for the future, frees the tensor's memory by giving it other data, and keeps the
# Work. Gloo frees the memory. Here it stays until the Work is dropped.
# Cause: the wrapper of Future.wait() skips await_source(), which releases the storages, if the future is done. In the control the
# program waits for the Work instead.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, time, torch, torch.distributed as dist
from check import *
def megabytes(): return int(open("/proc/self/statm").read().split()[1]) * os.sysconf("SC_PAGESIZE") >> 20
dist.init_process_group(os.environ["BACKEND"])
works, before = [], megabytes()
for _ in range(10):
    works.append(dist.all_reduce(tensor := torch.ones(10 << 20), async_op=True))
    future = works[-1].get_future()
    while not future.done(): time.sleep(0.01)
    (works[-1] if CONTROL else future).wait()
    tensor.data = torch.empty(0)
grown = megabytes() - before
verdict(grown > 200, f"rank {dist.get_rank()} has grown by {grown} MB after freeing 400 MB")
dist.barrier()
J
local_ranks
conclude
