#!/bin/bash
# B2: rank 1 receives from both of its neighbours with batch_isend_irecv, and polls is_completed() while it does other work.
# Rank 0 is killed. Rank 2 would send once it has heard from rank 1, and polls likewise. Nobody raises, not even at the group's
# timeout. CONTROL=1 posts the same messages one by one, and polls those.
. "$(dirname "$0")/../lib/jobs.sh"
export WORLD_SIZE=3
cat >job.py <<'J'
import datetime, os, signal, time, torch, torch.distributed as dist
from check import *
dist.init_process_group("taketurns", timeout=datetime.timedelta(seconds=8))
rank = dist.get_rank()
dist.barrier()
if rank == 0: os.kill(os.getpid(), signal.SIGKILL)
sources, start = [2, 0] if rank == 1 else [1], time.monotonic()
if CONTROL: works = [dist.irecv(torch.ones(1), source) for source in sources]
else: works = dist.batch_isend_irecv([dist.P2POp(dist.irecv, torch.ones(1), source) for source in sources])
try:
    while time.monotonic() < start + 25:
        for work in works:
            if work.is_completed(): work.wait()
        time.sleep(0.01)
except RuntimeError: pass
took = time.monotonic() - start
verdict(took > 5, f"rank {rank} {'raised' if took < 25 else 'was still polling'} {took:.0f} s after the kill, with a timeout of 8 s")
tell(f"over{rank}"); hear(f"over{3 - rank}")
os._exit(0)
J
local_ranks
conclude
