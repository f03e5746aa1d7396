#!/bin/bash
# A job starts with enable_reconfigure, and makes a subgroup before its first `_reconfigure`, which Gloo allows. new_group()
# raises "the rank is 1, but the group's ranks are 0 to 0". TORCH_PYTHON must have PyTorch 2.14. CONTROL=1 starts without
# enable_reconfigure.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, sys, torch, torch.distributed as dist
from check import *
if not hasattr(dist, "_reconfigure"):
    sys.exit("this needs PyTorch 2.14")
dist.init_process_group(os.environ["BACKEND"], enable_reconfigure=not CONTROL)
rank = dist.get_rank()
try:
    dist.all_reduce(total := torch.ones(1), group=dist.new_group([0, 1]))
    verdict(total != 2, f"rank {rank} got the sum {int(total)} in its subgroup")
except RuntimeError as error:
    verdict(True, f"rank {rank}: {str(error).splitlines()[0]}")
tell(f"over{rank}"); hear(f"over{1 - rank}")
J
local_ranks
conclude
