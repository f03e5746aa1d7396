#!/bin/bash
# internals/pytorch.md: in a change, "running calls and callbacks of all groups finish, or get 2 s after a death". No rank dies here.
# WAY=reply: rank 0 answers a request from the callback of a posted irecv, and asks for the change a second before the request comes.
# WAY=slow: a callback takes 3 s before its sum, and the change excludes another rank. CONTROL=1 leaves the delays out.
. "$(dirname "$0")/../lib/jobs.sh"
export WORLD_SIZE=3
cat >job.py <<'J'
import os, time, torch, torch.distributed as dist
from taketurns_torch import elastic
from check import *
dist.init_process_group("taketurns")
rank, value, pair = dist.get_rank(), torch.ones(1), dist.new_group([0, 1])
def reply():
    if rank == 0:
        dist.irecv(value, 1).get_future().then(lambda _: dist.send(value + 1, 1))
        time.sleep(1 if CONTROL else 0)
    if rank == 1:
        time.sleep(0 if CONTROL else 1)
        dist.send(value, 0)
        dist.recv(value, 0)
    elastic.shrink()
def sum_again(_):
    time.sleep(0 if CONTROL else 3)
    dist.all_reduce(value, group=pair)
def slow():
    time.sleep(rank / 2)
    future = rank < 2 and dist.all_reduce(torch.ones(1 << 22), group=pair, async_op=True).get_future().then(sum_again)
    elastic.shrink([2])
    future.wait()
try:
    globals()[os.environ.get("WAY", "reply")]()
    verdict(False, f"rank {rank} has finished")
except RuntimeError as error:
    verdict(rank < 2, f"rank {rank}: {str(error).splitlines()[0]}")
J
local_ranks
conclude
