#!/bin/bash
# Each of two replicas makes two groups with `process_group`, such as one for gradients and one for checkpoints, and reconfigures
# both, one after the other, with their own handles and the quorum's number. The second is refused. CONTROL=1 gives it another number.
. "$(dirname "$0")/../lib/next.sh"
cat >job.py <<'J'
import datetime, taketurns_torch, torch, torch.distributed as dist
from check import *
dist.init_process_group("gloo")
rank, groups = dist.get_rank(), [taketurns_torch.process_group(datetime.timedelta(seconds=10)) for _ in range(2)]
try:
    for number, group in enumerate(groups):
        dist.all_gather_object(handles := [None, None], group.get_reconfigure_handle())
        dist._reconfigure(1 + number * bool(CONTROL), handles, group=group).wait()
    for group in groups:
        group.allreduce([total := torch.ones(1)]).wait()
        assert total == 2, total
    verdict(False, f"rank {rank} has summed in both groups")
except Exception as error:
    verdict(True, f"rank {rank} failed in group {number}: {error}")
dist.barrier()
J
local_ranks
conclude
