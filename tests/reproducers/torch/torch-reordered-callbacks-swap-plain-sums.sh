#!/bin/bash
# P1, P7: sums succeed with each other's data. Rank 0 starts two of one size in callbacks, which PyTorch runs in another
# order than they were attached, and rank 1 calls them plainly in the order in which they run. Gloo pairs them so.
# The backend puts rank 0's into the order of attachment, and then pairs each with rank 1's next call. The control
# attaches the callbacks in the order in which they run.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank = dist.get_rank()
def begin(): return dist.all_reduce(torch.ones(1), group=group, async_op=True).get_future()
def attach(early, late):
    pairs = [(early, first), (late, second)]
    futures = [f.then(lambda _, x=x: dist.all_reduce(x, group=group, async_op=True)) for f, x in pairs[:: 1 if CONTROL else -1]]
    tell(case)
    for future in futures: future.wait().wait()
for case, before in [("two futures", 2), ("one future's branches", 1)]:
    group = dist.new_group(timeout=datetime.timedelta(seconds=4))
    first, second = torch.tensor([100.0**rank]), torch.tensor([2 * 100.0**rank])
    try:
        if rank == 1:
            hear(case)
            for _ in range(before): dist.all_reduce(torch.ones(1), group=group); time.sleep(0.3)
            dist.all_reduce(first, group=group); dist.all_reduce(second, group=group)
        elif before == 2: attach(begin(), begin())
        else: attach((root := begin()).then(lambda _: None), root)
        sums = [first.item(), second.item()]
        verdict(sums != [101, 202], f"{case}, rank {rank}: 1 + 100 and 2 + 200 are {sums}")
    except RuntimeError as error: verdict(False, f"{case}, rank {rank} is told: {str(error).splitlines()[0]}")
J
local_ranks
conclude
