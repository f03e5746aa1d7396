#!/bin/bash
# Rank 2 freezes for good while an async sum in a Gloo group, as for metrics or a checkpoint, waits for it. The others
# shrink. Gloo's groups are to be disconnected after 2 s, but that is done only while the vote lasts, and this one takes
# less. Dropping the old group then blocks until Gloo's timeout, by default 30 minutes. CONTROL=1 uses no Gloo.
. "$(dirname "$0")/../lib/jobs.sh"
export WORLD_SIZE=3 TAKETURNS_SILENCE=3s
cat > job.py <<'J'
import contextlib, datetime, os, signal, time, torch, torch.distributed as dist
from taketurns_torch import elastic
from check import *
dist.init_process_group("taketurns")
side = dist.new_group(backend="taketurns" if CONTROL else "gloo", timeout=datetime.timedelta(seconds=25))
dist.barrier()
if (rank := dist.get_rank()) == 2: os.kill(os.getpid(), signal.SIGSTOP)
dist.all_reduce(torch.ones(1), group=side, async_op=True)
try:
    dist.barrier()
except RuntimeError:
    start = time.monotonic()
    elastic.shrink()
side = dist.new_group(backend="taketurns" if CONTROL else "gloo")
dist.barrier(side)
took = time.monotonic() - start
verdict(took > 10, f"rank {rank} went on after {took:.1f} s")
J
RANK=2 "$PY" job.py &
RANK=1 "$PY" job.py & second=$!
RANK=0 "$PY" job.py
wait $second
conclude
