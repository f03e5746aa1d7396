#!/bin/bash
# A rank asks an all-reduce for its result() before its peer has made the call. That should raise, as with Gloo, or wait.
# The control waits first.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
if dist.get_rank() == 1: time.sleep(1)
work = dist.all_reduce(torch.ones(1), async_op=True)
if dist.get_rank() == 0:
    if CONTROL: work.wait()
    try: verdict((value := work.result()[0].item()) != 2, f"result() gave {value} for the sum of 1 and 1")
    except RuntimeError as error: verdict(False, f"result() raised: {error}")
work.wait()
dist.destroy_process_group()
J
local_ranks
conclude
