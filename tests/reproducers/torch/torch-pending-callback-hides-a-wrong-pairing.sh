#!/bin/bash
# B2, P7, docs/pytorch.md#callbacks: if the callbacks of irecvs run in another order on each rank, their collective raises.
# Both ranks attach the same three callbacks in the same order. The first starts no collective, and its message has come
# only on rank 1. Rank 0 then runs the second and rank 1 the third, and both get a wrong sum with no error.
# Cause: Turn::Mark::agree accepts different names if the ranks have overtaken equally many callbacks, whichever they are.
# In the control the first message has come on neither rank, and the sum raises.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank = dist.get_rank()
def on_status(_): pass
def on_loss(_):
    dist.all_reduce(x := torch.tensor([1]))
    verdict(x.item() != 2, f"rank {rank}: 1 + 1 = {x.item()}")
def on_count(_):
    dist.all_reduce(x := torch.tensor([100]))
    verdict(x.item() != 200, f"rank {rank}: 100 + 100 = {x.item()}")
futures = [dist.irecv(torch.zeros(1), 1 - rank, tag=tag).get_future().then(callback)
           for tag, callback in enumerate([on_status, on_loss, on_count])]
dist.barrier()
try:
    if rank == 0 and not CONTROL: dist.send(torch.ones(1), 1, tag=0)
    dist.send(torch.ones(1), 1 - rank, tag=2 - rank)
    futures[1 + rank].wait()
except RuntimeError as error: verdict(False, f"rank {rank}: {str(error).splitlines()[0]}")
J
local_ranks
conclude
