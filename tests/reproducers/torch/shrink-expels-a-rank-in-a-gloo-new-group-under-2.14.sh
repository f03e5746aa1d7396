#!/bin/bash
# Rank 2 of three is killed. Rank 0 raises in a subgroup that it shares with it, and calls elastic.shrink(). Rank 1 is
# already making a Gloo group of all three, as for a checkpoint. Under PyTorch 2.13 it raises, and shrinks too. Under 2.14 the job
# stands still for the whole timeout, and loses it. TORCH_PYTHON must have PyTorch 2.14. CONTROL=1 makes no group of Gloo's.
. "$(dirname "$0")/../lib/jobs.sh"
export WORLD_SIZE=3
cat >job.py <<'J'
import datetime, os, signal, time, torch.distributed as dist
from taketurns_torch import elastic
from check import *
dist.init_process_group("taketurns", timeout=datetime.timedelta(seconds=15))
rank, pair = dist.get_rank(), dist.new_group([0, 2])
dist.barrier()
if rank == 2: os.kill(os.getpid(), signal.SIGKILL)
start = time.monotonic()
try:
    if rank == 0: dist.barrier(pair)
    dist.new_group([0, 1, 2], backend=None if CONTROL else "gloo", timeout=datetime.timedelta(seconds=20))
except RuntimeError:
    try: size = elastic.shrink().size()
    except RuntimeError as error: print(f"rank {rank}: {error}", flush=True)
    if rank == 0: verdict(size != 2, f"{size} of 2 survivors went on, {time.monotonic() - start:.0f} s after the kill")
tell(f"over{rank}"); hear(f"over{1 - rank}")
J
local_ranks
conclude
