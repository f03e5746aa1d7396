#!/bin/bash
# A job's store is a PrefixStore, as where jobs share one server. A newcomer passes that same store to elastic.join(), as
# the guide says. The members drop the prefix at a change and the newcomer does not, so new_group() times out.
# CONTROL=1 gives the job's store no prefix.
. "$(dirname "$0")/../lib/jobs.sh"
export WORLD_SIZE=3
cat > job.py <<'J'
import datetime, os, torch, torch.distributed as dist
from taketurns_torch import elastic
from check import *
rank, timeout = int(os.environ["RANK"]), datetime.timedelta(seconds=30)
store = dist.TCPStore("127.0.0.1", 29500, is_master=rank == 0, wait_for_workers=False)
if not CONTROL: store = dist.PrefixStore("job-7", store)
if rank < 2:
    dist.init_process_group("taketurns", store=store, rank=rank, world_size=2, timeout=timeout)
    if rank == 0: tell("address", elastic.address())
    elastic.grow(1)
else:
    elastic.join(hear("address").decode(), timeout, store=store)
try:
    dist.all_reduce(total := torch.ones(1), group=dist.new_group([0, 2], timeout=datetime.timedelta(seconds=5)))
    verdict(False, f"rank {rank} has made the subgroup")
except RuntimeError as error:
    verdict(True, f"rank {rank}: {str(error).splitlines()[0]}")
dist.barrier()
dist.destroy_process_group()
J
local_ranks
conclude
