#!/bin/bash
# P9 (docs/pytorch.md: "destroy the group and create another") and N4 (one port suffices). Each rank has one port. Rank 2 dies,
# a split of the default group raises, and the others destroy that group and make one for two. Their port is still taken.
# Cause: the split's group is closed in the background, which takes 2 s, and destroy_process_group() does not wait for it.
# In the control a barrier raises instead.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, signal, torch, torch.distributed as dist
from datetime import timedelta
from check import *
rank = int(os.environ["RANK"])
os.environ["TAKETURNS_PORTS"] = f"{7000 + rank}-{7000 + rank}"
dist.init_process_group("taketurns")
tell(f"joined-{rank}")
if rank == 2:
    hear("joined-0"), hear("joined-1")
    os.kill(os.getpid(), signal.SIGKILL)
try:
    dist.barrier() if CONTROL or not hasattr(dist.ProcessGroup, "split_group") else dist.group.WORLD.split_group([0, 1, 2])
except RuntimeError:
    pass
dist.destroy_process_group()
try:
    dist.init_process_group("taketurns", "file:///run/store", rank=rank, world_size=2, timeout=timedelta(seconds=10))
    dist.all_reduce(total := torch.ones(1))
    verdict(total.item() != 2, f"rank {rank}: 1 + 1 = {total.item()}")
except RuntimeError as error:
    verdict(True, f"rank {rank}: {error}")
J
WORLD_SIZE=3 local_ranks 2>/dev/null
conclude
