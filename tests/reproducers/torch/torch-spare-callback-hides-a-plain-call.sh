#!/bin/bash
# B2: a collective that only some ranks start in a callback may fail, but must never give a wrong sum. Rank 0 makes two
# sums in callbacks. Rank 1 makes the first directly and the second in a callback. Both also have a callback on a spare
# receive, which makes no collective. All four sums are wrong, with no error.
# The control has no spare receive.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank = dist.get_rank()
if not CONTROL: stop = dist.irecv(torch.ones(1), 1 - rank).get_future().then(lambda _: None)
def start(): return dist.all_reduce(torch.ones(1), async_op=True).get_future()
small, large, works = torch.tensor([1]), torch.tensor([100]), []
def sum_small(_): works.append(dist.all_reduce(small, async_op=True))
def sum_large(_): works.append(dist.all_reduce(large, async_op=True))
first, second = start(), start()
if rank == 0: first.then(sum_small)
else: sum_small(first.wait())
second.then(sum_large).wait()
try:
    for work in works: work.wait()
except RuntimeError as error:
    verdict(False, f"rank {rank} raised: {str(error).splitlines()[0]}")
    raise SystemExit
verdict((small.item(), large.item()) != (2, 200), f"rank {rank}: 1 + 1 = {small.item()}, 100 + 100 = {large.item()}")
if not CONTROL: dist.send(torch.ones(1), 1 - rank), stop.wait()
dist.destroy_process_group()
J
local_ranks
conclude
