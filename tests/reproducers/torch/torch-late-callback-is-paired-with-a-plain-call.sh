#!/bin/bash
# Each of two ranks attaches one callback, a sum, to the future of a message, and then makes a plain sum. Rank 1's
# message is 2 s late. The sums must be right, or fail because the ranks differ, whether the two callbacks have the same
# code or not. The control waits for the callback first.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, sys, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank = dist.get_rank()
pair = dist.new_group([0, 1])
dist.barrier()
if rank == 2:
    dist.send(torch.ones(1), 0)
    time.sleep(2)
    dist.send(torch.ones(1), 1)
else:
    small, large = torch.tensor([1]), torch.tensor([100])
    def on_leader(_):
        dist.all_reduce(small, group=pair)
        print("the leader has the sum")
    def on_follower(_): dist.all_reduce(small, group=pair)
    future = dist.irecv(torch.ones(1), 2).get_future().then(on_follower if rank and sys.argv[1:] else on_leader)
    future.wait() if CONTROL else time.sleep(0.1)
    try:
        dist.all_reduce(large, group=pair)
        future.wait()
        verdict((small.item(), large.item()) != (2, 200), f"rank {rank}: 1 + 1 = {small.item()}, 100 + 100 = {large.item()}")
    except RuntimeError as error: verdict(CONTROL or "the ranks differ" not in str(error), f"rank {rank}: {str(error).splitlines()[0]}")
dist.barrier()
dist.destroy_process_group()
J
WORLD_SIZE=3 local_ranks
[ "${CONTROL:-0}" != 0 ] || WORLD_SIZE=3 local_ranks with-different-code
conclude
