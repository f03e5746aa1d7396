#!/bin/bash
# Four ranks form a grid, and sum along its columns and rows in turn. Rank 3 is killed. Ranks 1 and 2 need it, raise, and
# take 10 s to save a checkpoint before they exit. Rank 0 waits for them, and should raise as soon as they do, and name
# rank 3. The control sums in the default group.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, signal, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank = dist.get_rank()
groups = [dist.new_subgroups_by_enumeration(lines)[0] for lines in ([[0, 2], [1, 3]], [[0, 1], [2, 3]])]
try:
    for step in range(10):
        if rank == 3 and step == 5:
            tell("killed", time.monotonic())
            os.kill(os.getpid(), signal.SIGKILL)
        for group in groups: dist.all_reduce(torch.ones(4), group=None if CONTROL else group)
except RuntimeError as error:
    took = time.monotonic() - float(hear("killed"))
    if rank == 0: verdict(took > 6 or "rank 3" not in str(error), f"rank 0 raised after {took:.1f} s: {str(error)[:150]}")
    else: time.sleep(10)
J
WORLD_SIZE=4 local_ranks
conclude
