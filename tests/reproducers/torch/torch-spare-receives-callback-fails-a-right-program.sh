#!/bin/bash
# Both ranks attach one callback that starts a collective, so there is one order only. The root also keeps a spare
# irecv, with a callback that starts no collective. That must not fail the group. In the control the spare receive has
# no callback.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank, weights = dist.get_rank(), torch.zeros(1)
def publish(total): dist.broadcast(weights.add_(total.value()[0]), 0)
def fetch(_): dist.broadcast(weights, 0)
if rank == 0:
    stop = dist.irecv(torch.zeros(1), 1, tag=9).get_future()
    if not CONTROL: stop.then(lambda _: None)
try:
    dist.reduce(torch.ones(1), 0, async_op=True).get_future().then(lambda done: (fetch if rank else publish)(done)).wait()
    verdict(weights.item() != 2, f"rank {rank} has {weights.item()}")
except RuntimeError as error: verdict(True, f"rank {rank}: {str(error).splitlines()[0]}")
J
local_ranks
conclude
