#!/bin/bash
# Both ranks run a = future.then(...); future.then(sum 1); a.then(sum 100). Rank 1's future is done before it attaches
# them, so they run in another order there. The sums must be right, or fail because the ranks differ. The control
# attaches depth first.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank = dist.get_rank()
def summing(value):
    def callback(_):
        dist.all_reduce(x := torch.tensor([value]))
        verdict(x.item() != 2 * value, f"rank {rank}: {value} + {value} = {x.item()}")
    return callback
if rank == 1: hear("attached")
future = dist.all_reduce(torch.ones(1), async_op=True).get_future()
if rank == 1: future.wait()
first = future.then(lambda done: done.value())
branches = [(future, 1), (first, 100)]
futures = [parent.then(summing(value)) for parent, value in (branches[::-1] if CONTROL else branches)]
tell("attached")
for future in futures:
    try: future.wait()
    except RuntimeError as error: verdict(CONTROL or "the ranks differ" not in str(error), f"rank {rank}: {str(error).splitlines()[0]}")
dist.destroy_process_group()
J
local_ranks
conclude
