#!/bin/bash
# A rank polls an irecv ten times with a limit of 10 ms, and then waits without one. That wait should end at the group's
# timeout of 2 s. The control does not poll.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
cat > job.py <<'J'
import contextlib, datetime, os, time, torch, torch.distributed as dist
from check import *
dist.init_process_group("taketurns")
group = dist.new_group(timeout=datetime.timedelta(seconds=2))
if dist.get_rank() == 1: hear("over"); os._exit(0)
work = dist.irecv(torch.zeros(1), 1, group=group)
for _ in range(0 if CONTROL else 10):
    with contextlib.suppress(RuntimeError): work.wait(datetime.timedelta(milliseconds=10))
start = time.monotonic()
try: work.wait()
except RuntimeError: took = time.monotonic() - start; verdict(took > 5, f"the wait raised after {took:.1f} s, with a timeout of 2 s")
tell("over"); os._exit(0)
J
local_ranks
conclude
