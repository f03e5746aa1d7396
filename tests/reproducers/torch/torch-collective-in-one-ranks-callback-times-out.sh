#!/bin/bash
# Rank 0 starts a sum in a callback, and rank 1 outside any. Both make their calls in the same order, so the sum should
# be right, as it is with BACKEND=gloo. The job fails with "the ranks differ". The control starts it in a callback on
# both ranks.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank, group = dist.get_rank(), dist.new_group(timeout=datetime.timedelta(seconds=4))
dist.barrier(group)
def second_sum(_=None):
    dist.all_reduce(x := torch.ones(1), group=group)
    verdict(x.item() != 2, f"rank {rank}: 1 + 1 = {x.item()}")
first = dist.all_reduce(torch.ones(1), group=group, async_op=True)
try:
    if rank == 0 or CONTROL: first.get_future().then(second_sum).wait()
    else: first.wait(); second_sum()
except RuntimeError as error: verdict(True, f"rank {rank}: {str(error).splitlines()[0]}")
J
local_ranks
conclude
