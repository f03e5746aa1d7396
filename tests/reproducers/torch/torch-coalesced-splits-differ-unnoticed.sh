#!/bin/bash
# Two ranks all-reduce the same two tensors, of 3 and 2 elements, in one coalesced call, but list them in different orders.
# Calls that differ between ranks should be an error. In the control the orders agree.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank, tensors = dist.get_rank(), [torch.ones(3), torch.full((2,), 10.0)]
try:
    dist.all_reduce_coalesced(tensors[::-1] if rank == 1 and not CONTROL else tensors)
    if rank == 0: verdict(tensors[0].ne(2).any(), f"the call succeeded, and gave {[each.tolist() for each in tensors]}")
except RuntimeError as error:
    if rank == 0: verdict(False, f"the call raised: {error}")
dist.destroy_process_group()
J
local_ranks
conclude
