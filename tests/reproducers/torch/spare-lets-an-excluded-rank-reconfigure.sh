#!/bin/bash
# M2: rank 2 of three is frozen, and the others go on without it by `_reconfigure`. It wakes, and lists itself beside a spare
# that has never been in the job. That should fail, since it has lost the vote. But the spare has reconfigured twice while it
# waited, so it counts as having come further, and both sides go on. TORCH_PYTHON must have PyTorch 2.14. CONTROL=1 has the spare
# reconfigure only once.
. "$(dirname "$0")/../lib/jobs.sh"
export WORLD_SIZE=4
cat >job.py <<'J'
import datetime, os, signal, sys, torch, torch.distributed as dist
from check import *
if not hasattr(dist, "_reconfigure"):
    sys.exit("this needs PyTorch 2.14")
dist.init_process_group("taketurns", enable_reconfigure=True)
rank = dist.get_rank()
tell(f"handle{rank}", dist._get_reconfigure_handle())
def enter(uuid, members):
    handles = [hear(f"handle{each}").decode() for each in members]
    dist._reconfigure(uuid, handles, timeout=datetime.timedelta(seconds=15)).wait()
    dist.all_reduce(torch.ones(1))
if rank == 3:
    for uuid in range(101, 102 if CONTROL else 103): enter(uuid, [3])
else: enter(1, [0, 1, 2])
if rank == 2: tell("process", os.getpid())
if rank < 2:
    process = int(hear("process"))
    if rank == 0: os.kill(process, signal.SIGSTOP)
    enter(2, [0, 1])
    if rank == 0: os.kill(process, signal.SIGCONT); tell("gone-on")
else:
    hear("gone-on")
    try:
        enter(3, [2, 3])
        verdict(True, f"rank {rank} goes on in a second group, beside that of ranks 0 and 1")
    except RuntimeError as error:
        verdict("quorum" not in str(error), f"rank {rank}: {str(error).splitlines()[0][:70]}")
    tell(f"over{rank}")
hear("over2"); hear("over3")
os._exit(0)
J
local_ranks
conclude
