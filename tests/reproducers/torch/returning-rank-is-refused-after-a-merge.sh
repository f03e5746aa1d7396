#!/bin/bash
# Of five ranks, one dies and one is frozen. The other three go on by `_reconfigure`, together with three spares that had a group
# of their own. The frozen one wakes, and all list it. It should enter, beside ranks that went on from its group. But the new
# group has taken the spares' history, so every such list has "no quorum". TORCH_PYTHON must have PyTorch 2.14. CONTROL=1 lists
# the spares last.
LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
export WORLD_SIZE=8
cat >job.py <<'J'
import datetime, os, signal, sys, torch, torch.distributed as dist
from check import *
if not hasattr(dist, "_reconfigure"):
    sys.exit("this needs PyTorch 2.14")
dist.init_process_group("taketurns", enable_reconfigure=True)
rank, survivors, spares = dist.get_rank(), [0, 1, 2], [5, 6, 7]
tell(f"handle{rank}", dist._get_reconfigure_handle())
def enter(uuid, members):
    handles = [hear(f"handle{each}").decode() for each in members]
    dist._reconfigure(uuid, handles, timeout=datetime.timedelta(seconds=15)).wait()
    dist.all_reduce(torch.ones(1))
enter(1, spares if rank in spares else range(5))
tell(f"process{rank}", os.getpid())
merged = survivors + spares if CONTROL else spares + survivors
if rank == 0:
    processes = [int(hear(f"process{each}")) for each in range(8)]
    os.kill(processes[4], signal.SIGKILL)
    os.kill(processes[3], signal.SIGSTOP)
if rank in merged:
    enter(2, merged)
if rank == 0:
    os.kill(processes[3], signal.SIGCONT)
    tell("gone-on")
hear("gone-on")
try:
    enter(3, [*merged, 3])
    verdict(False, f"rank {rank} is in the group of seven")
except RuntimeError as error:
    verdict(True, f"rank {rank}: {str(error).splitlines()[0][:70]}")
tell(f"over{rank}")
for each in [*merged, 3]:
    hear(f"over{each}")
os._exit(0)
J
local_ranks
conclude
