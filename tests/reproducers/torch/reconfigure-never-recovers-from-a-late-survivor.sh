#!/bin/bash
# Rank 2 of three is killed. The survivors call `_reconfigure` with their two handles, but rank 1 comes after the call's
# timeout, so that try fails. Both are healthy and try again together, with new uuids. Every further try is refused for
# lack of a quorum, although all living ranks are in the list. TORCH_PYTHON must have PyTorch 2.14. CONTROL=1 has rank 1
# come in time.
. "$(dirname "$0")/../lib/jobs.sh"
export WORLD_SIZE=3
cat >job.py <<'J'
import datetime, os, signal, sys, time, torch, torch.distributed as dist
from check import *
if not hasattr(dist, "_reconfigure"):
    sys.exit("this needs PyTorch 2.14")
dist.init_process_group(os.environ["BACKEND"], enable_reconfigure=True)
rank = dist.get_rank()
tell(f"handle{rank}", dist._get_reconfigure_handle())
handles = [hear(f"handle{each}").decode() for each in range(3)]
def goes_on(uuid, members, seconds=4):
    try:
        dist._reconfigure(uuid, members, timeout=datetime.timedelta(seconds=seconds)).wait()
        dist.all_reduce(torch.ones(1))
        return True
    except RuntimeError as error:
        print(f"rank {rank}, uuid {uuid}: {str(error).splitlines()[0][:110]}", flush=True)
        return False
assert goes_on(1, handles, 30)
if rank == 2: os.kill(os.getpid(), signal.SIGKILL)
try: dist.barrier()
except RuntimeError: pass
if rank == 1 and not CONTROL: hear("tried2")
for uuid in range(2, 6):
    if has_gone_on := goes_on(uuid, handles[:2]): break
    tell(f"tried{uuid}"); tell(f"ready{uuid}-{rank}"); hear(f"ready{uuid}-{1 - rank}")
verdict(not has_gone_on, f"rank {rank} {'went on' if has_gone_on else 'was still refused'} at try {uuid - 1}")
tell(f"over{rank}"); hear(f"over{1 - rank}")
os._exit(0)
J
local_ranks
conclude
