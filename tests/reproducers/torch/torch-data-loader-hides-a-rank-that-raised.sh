#!/bin/bash
# Two ranks receive from any source, and the third raises an exception instead of sending, and exits. All have read from a
# DataLoader with a worker, which leaves a handler for SIGCHLD. The two should raise within seconds, and not at the
# timeout. The control's DataLoader has no worker.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, sys, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"], timeout=datetime.timedelta(seconds=20))
(batch,) = torch.utils.data.DataLoader([0.0], num_workers=0 if CONTROL else 1)
dist.barrier()
began = time.monotonic()
if dist.get_rank() == 2:
    sys.tracebacklimit = 0
    raise ValueError("a worker's own error")
try:
    dist.recv(batch)
except RuntimeError as error:
    took = time.monotonic() - began
    verdict(took > 10, f"rank {dist.get_rank()} raised after {took:.1f} s: {str(error)[:150]}")
J
WORLD_SIZE=3 local_ranks
conclude
