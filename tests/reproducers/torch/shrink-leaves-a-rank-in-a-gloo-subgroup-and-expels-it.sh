#!/bin/bash
# Rank 3 dies. Ranks 0 and 2 notice and shrink, while the healthy rank 1 waits for rank 0 in a Gloo subgroup. Shrinking
# destroys all other groups, so rank 1 should get an error and follow. It is left waiting, and is expelled at the timeout.
# In the control, the subgroup is this backend's.
. "$(dirname "$0")/../lib/jobs.sh"
export WORLD_SIZE=4
cat > job.py <<'J'
import contextlib, datetime, os, time, torch, torch.distributed as dist
from taketurns_torch import elastic
from check import *
dist.init_process_group("taketurns", timeout=datetime.timedelta(seconds=10))
pair = dist.new_group([0, 1], backend="taketurns" if CONTROL else "gloo")
dist.barrier()
if (rank := dist.get_rank()) == 3: os._exit(1)
with contextlib.suppress(RuntimeError): dist.barrier(pair) if rank == 1 else dist.recv(torch.zeros(1), 3)
start = time.monotonic()
with contextlib.suppress(RuntimeError): elastic.shrink()
if rank == 0: verdict((size := dist.get_world_size()) != 3, f"{size} of 3 survivors went on, after {time.monotonic() - start:.1f} s")
time.sleep(1); os._exit(0)
J
local_ranks
conclude
