#!/bin/bash
# docs/pytorch.md#failures: a script that ends well waits for its unfinished collectives. This one has caught a
# SystemExit earlier, as programs do around argparse or another tool's main(), and ends with status 0. It gives its last
# sum only 2 s, which fails a rank that is 5 s late.
# Cause: extension.py's wrapper of sys.exit() notes an error for good, though the exception is caught.
# In the control nothing is caught.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import contextlib, os, sys, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
if not CONTROL:
    with contextlib.suppress(SystemExit): sys.exit(2)
total = torch.ones(1)
if dist.get_rank() == 0: dist.all_reduce(total, async_op=True)
else:
    time.sleep(5)
    try:
        dist.all_reduce(total)
        verdict(total.item() != 2, f"the sum is {total.item()}")
    except RuntimeError as error: verdict(True, error)
J
local_ranks
conclude
