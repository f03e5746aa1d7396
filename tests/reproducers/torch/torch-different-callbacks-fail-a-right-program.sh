#!/bin/bash
# Each rank attaches one callback that starts a broadcast, so there is one order only, and the job works with
# BACKEND=gloo. It fails with "the ranks differ", since the root attaches another function than its peer. In the control
# both attach the same one.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank, weights = dist.get_rank(), torch.zeros(1)
def publish(total): dist.broadcast(weights.add_(total.value()[0]), 0)
def fetch(_): dist.broadcast(weights, 0)
def either(total): (fetch if rank else publish)(total)
try:
    dist.reduce(torch.ones(1), 0, async_op=True).get_future().then(either if CONTROL else fetch if rank else publish).wait()
    verdict(weights.item() != 2, f"rank {rank} has {weights.item()}")
except RuntimeError as error: verdict(True, f"rank {rank}: {str(error).splitlines()[0]}")
else: dist.barrier()
J
local_ranks
conclude
