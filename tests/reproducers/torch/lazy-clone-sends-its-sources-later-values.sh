#!/bin/bash
# Each rank takes a copy-on-write snapshot of a tensor, starts an all_gather and an all_reduce of the snapshot, and then
# changes the original, which is in no call. The others gather the changed values. CONTROL=1 uses a plain clone().
. "$(dirname "$0")/../lib/jobs.sh"
cat > job.py <<'J'
import datetime, torch, torch.distributed as dist
from check import *
dist.init_process_group("taketurns", timeout=datetime.timedelta(seconds=20))
original, gathered = torch.ones(1 << 20), torch.zeros(2 << 20)
snapshot = original.clone() if CONTROL else original._lazy_clone()
if dist.get_rank() == 1: hear("changed")
works = [dist.all_gather_into_tensor(gathered, snapshot, async_op=True), dist.all_reduce(snapshot, async_op=True)]
original.fill_(7)
tell("changed")
for work in works: work.wait()
values = gathered.unique().tolist()
verdict(values != [1], f"rank {dist.get_rank()} gathered snapshots of ones, and got the values {values}")
dist.destroy_process_group()
J
local_ranks
conclude
