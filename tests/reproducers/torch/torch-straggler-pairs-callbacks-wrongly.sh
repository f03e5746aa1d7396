#!/bin/bash
# Ranks 0 and 1 each attach one callback to a subgroup's sum and another to a second group's, and both callbacks sum
# over the two. Rank 2 is 7 s late for rank 0's subgroup. The sums must be right, or fail because the ranks differ. The
# control waits for the first callback.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank = dist.get_rank()
node = [dist.new_group([0, 2]), dist.new_group([1, 3])][rank % 2]
side, leaders = dist.new_group([0, 1]), dist.new_group([0, 1])
def summing(value):
    def callback(_):
        dist.all_reduce(x := torch.tensor([value]), group=leaders)
        verdict(x.item() != 2 * value, f"rank {rank}: {value} + {value} = {x.item()}")
    return callback
def start(group): return dist.all_reduce(torch.ones(1), group=group, async_op=True).get_future()
if rank == 2: time.sleep(7)
def first(future): return (CONTROL and future.wait(), future)[1]
futures = [first(start(node).then(summing(1))), start(side).then(summing(100))] if rank < 2 else [start(node)]
for future in futures:
    try: future.wait()
    except RuntimeError as error: verdict(CONTROL or "the ranks differ" not in str(error), f"rank {rank}: {str(error).splitlines()[0]}")
dist.destroy_process_group()
J
WORLD_SIZE=4 local_ranks
conclude
