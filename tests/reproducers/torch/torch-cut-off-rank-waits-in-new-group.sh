#!/bin/bash
# P7, and docs/pytorch.md: if a rank is "cut off during new_group", the others "stop waiting and raise, also if that rank
# holds the store". Ranks 0 and 1 share a host, which is cut off with the store. Rank 2 does not raise after
# TAKETURNS_SILENCE, although its default group has failed, but waits for the whole timeout, 30 minutes by default.
# Cause: a rank that hears nobody blames itself, which records no loss, and the join asks only for losses.
# In the control rank 2 waits in a barrier.
. "$(dirname "$0")/../lib/jobs.sh"
two_hosts
cat >job.py <<'J'
import datetime, os, time, torch.distributed as dist
from check import *
dist.init_process_group("taketurns")
dist.barrier()
tell(f"joined-{dist.get_rank()}")
if dist.get_rank() < 2:
    hear("joined-2")
    os.system("ip link set eth0 down")
    hear("raised")
else:
    start = time.monotonic()
    try:
        dist.barrier() if CONTROL else dist.new_group(timeout=datetime.timedelta(seconds=20))
    except RuntimeError as error:
        waited = time.monotonic() - start
        verdict(waited > 15, f"rank 2 raised after {waited:.1f} s: {error}")
    tell("raised")
os._exit(0)
J
export WORLD_SIZE=3 TAKETURNS_SILENCE=3s
RANK=0 on h1 "$PY" job.py &
RANK=1 on h1 "$PY" job.py &
RANK=2 on h2 "$PY" job.py
wait
conclude
