#!/bin/bash
# A rank has posted an irecv into a column of a matrix. Its signal handler makes a barrier between two looks at the matrix, and
# the message comes meanwhile. It should be kept out, but the barrier writes it back. DROPPED=1 receives into a row and drops the
# work, which lets it in with no barrier. CONTROL=1 receives into a row, and keeps the work.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, signal, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
grid, is_dropped = torch.zeros(4, 4), "DROPPED" in os.environ
def save(*_):
    before = grid.clone()
    tell("saving")
    time.sleep(1) if is_dropped else dist.barrier()
    verdict(not torch.equal(before, grid), f"the sum was {before.sum()} as the handler began, and {grid.sum()} as it ended")
if dist.get_rank() == 0:
    signal.signal(signal.SIGUSR1, save)
    work = dist.irecv(grid[0] if CONTROL or is_dropped else grid[:, 0], 1)
    if is_dropped:
        del work
    signal.raise_signal(signal.SIGUSR1)
else:
    hear("saving")
    dist.send(torch.ones(4), 0)
    if not is_dropped:
        dist.barrier()
dist.barrier()
dist.destroy_process_group()
J
local_ranks
conclude
