#!/bin/bash
# P1: a rank is paused for longer than `silence`, so the default group fails. All ranks are alive, and make a Gloo group to save a
# last checkpoint. The backend refuses that with the old error, although Gloo needs nothing of it. CONTROL=1 pauses no rank.
. "$(dirname "$0")/../lib/jobs.sh"
export TAKETURNS_SILENCE=3s
cat >job.py <<'J'
import contextlib, os, subprocess, torch.distributed as dist
from datetime import timedelta
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank = dist.get_rank()
dist.barrier()
if rank == 1 and not CONTROL:
    subprocess.run(f"kill -STOP {os.getpid()}; sleep 6; kill -CONT {os.getpid()}", shell=True)
with contextlib.suppress(RuntimeError):
    dist.barrier()
try:
    dist.barrier(dist.new_group(backend="gloo", timeout=timedelta(seconds=20)))
    verdict(False, f"rank {rank} has its Gloo group")
except RuntimeError as error:
    verdict(True, f"rank {rank}: {error}")
J
local_ranks
conclude
