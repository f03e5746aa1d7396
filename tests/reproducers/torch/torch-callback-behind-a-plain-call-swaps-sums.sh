#!/bin/bash
# P1, P7: sums succeed with each other's data. Both ranks make two of one size in the same order, and Gloo pairs them
# so. Rank 0 makes the first in a callback. Rank 1 makes the second in another, which it attached before its plain call
# and which runs after it. The two callbacks are paired, and then the two plain calls. The control attaches rank 1's
# callback after its plain call.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank, group = dist.get_rank(), dist.new_group(timeout=datetime.timedelta(seconds=4))
first, second = torch.tensor([100.0**rank]), torch.tensor([2 * 100.0**rank])
def sum_first(_=None): return dist.all_reduce(first, group=group, async_op=True)
def sum_second(_=None): return dist.all_reduce(second, group=group, async_op=True)
ready = torch.futures.Future()
try:
    if rank == 0:
        later = ready.then(sum_first); ready.set_result(None); later.wait().wait(); sum_second().wait()
    else:
        if CONTROL: work = sum_first(); later = ready.then(sum_second)
        else: later = ready.then(sum_second); work = sum_first()
        ready.set_result(None); work.wait(); later.wait().wait()
    sums = [first.item(), second.item()]
    verdict(sums != [101, 202], f"rank {rank}: 1 + 100 and 2 + 200 are {sums}")
except RuntimeError as error: verdict(False, f"rank {rank} is told: {str(error).splitlines()[0]}")
J
local_ranks
conclude
