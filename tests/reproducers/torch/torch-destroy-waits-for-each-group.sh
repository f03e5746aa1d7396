#!/bin/bash
# A rank has a collective under way in each of six process groups when its own code raises. Its `finally` calls
# destroy_process_group, which should wait only about 2 s while an exception is being handled. The control has one group.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
cat > job.py <<'J'
import os, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
groups = [dist.new_group() for _ in range(1 if CONTROL else 6)]
if dist.get_rank() == 1: hear("over"); os._exit(0)
works = [dist.all_reduce(torch.ones(1), group=group, async_op=True) for group in groups]
try:
    try: raise RuntimeError("the step failed")
    finally: start = time.monotonic(); dist.destroy_process_group()
except RuntimeError:
    took = time.monotonic() - start
    verdict(took > 5, f"destroy_process_group took {took:.1f} s for {len(groups)} groups")
tell("over")
J
local_ranks
conclude
