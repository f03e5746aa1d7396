#!/bin/bash
# Two healthy ranks call `_reconfigure` twice with the same handles, as after a passing fault, and each time with
# a new uuid. PyTorch asks only that it is unique. The second one is the lower, and each rank is told that the other has left.
# TORCH_PYTHON must have PyTorch 2.14. CONTROL=1 makes the second uuid the higher.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, sys, time, torch, torch.distributed as dist
from check import *
if not hasattr(dist, "_reconfigure"):
    sys.exit("this needs PyTorch 2.14")
dist.init_process_group(os.environ["BACKEND"], enable_reconfigure=True)
rank, store = dist.get_rank(), dist.distributed_c10d._get_default_store()
store.set(f"handle {rank}", dist._get_reconfigure_handle())
handles = [store.get(f"handle {each}").decode() for each in range(2)]
try:
    for uuid in (500, 900 if CONTROL else 100):
        dist._reconfigure(uuid, handles, timeout=datetime.timedelta(seconds=15)).wait()
        dist.all_reduce(total := torch.ones(1))
    verdict(total != 2, f"rank {rank} has reconfigured twice, and got the sum {int(total)}")
except RuntimeError as error:
    verdict(True, f"rank {rank} failed with the uuid {uuid}: {error}")
time.sleep(1)
os._exit(0)
J
local_ranks
conclude
