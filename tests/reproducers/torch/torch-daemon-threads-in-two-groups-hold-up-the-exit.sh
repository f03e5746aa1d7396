#!/bin/bash
# Each rank has two daemon threads that sum a counter now and then, each in a group of its own. When the script ends well, rank 0 is
# one call ahead in the first group and rank 1 in the second. Neither exits before the groups' timeout, 30 minutes by default.
# Cause: a rank waits for all its unfinished collectives before it closes any group. In the control only rank 0 is ahead.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, sys, threading, time, torch, torch.distributed as dist
from check import *
if os.fork() != 0:
    hear("ending")
    start = time.monotonic()
    os.wait()
    took = time.monotonic() - start
    verdict(took > 8, f"rank {os.environ['RANK']} took {took:.0f} s to exit, with a timeout of 12 s")
    sys.exit()
dist.init_process_group(os.environ["BACKEND"])
groups, rank = [dist.new_group(timeout=datetime.timedelta(seconds=12)) for _ in range(2)], dist.get_rank()
if rank == 0 or not CONTROL:
    threading.Thread(target=dist.all_reduce, args=[torch.ones(1)], kwargs={"group": groups[rank]}, daemon=True).start()
time.sleep(0.5)
dist.barrier()
tell("ending")
J
local_ranks
conclude
