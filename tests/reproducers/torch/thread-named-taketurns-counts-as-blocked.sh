#!/bin/bash
# internals/groups.md#waiting-for-a-message: only a process with one thread is known to be blocked. A program's own thread does not
# count if its name begins with "taketurns-", so a healthy receive from any source fails. CONTROL=1 names it otherwise.
. "$(dirname "$0")/../lib/jobs.sh"
export WORLD_SIZE=3
cat >job.py <<'J'
import threading, torch, torch.distributed as dist
from check import *
dist.init_process_group("taketurns")
rank, value = dist.get_rank(), torch.ones(1)
try:
    if rank == 0:
        dist.send(value, dist.recv(value))
    if rank == 1:
        sender = threading.Timer(3, dist.send, [value + 1, 0])
        sender.name = "sender" if CONTROL else "taketurns-sender"
        sender.start()
        dist.recv(value, 0)
    verdict(False, f"rank {rank} has finished")
except RuntimeError as error:
    verdict(True, f"rank {rank}: {error}")
J
local_ranks 2>log
conclude
