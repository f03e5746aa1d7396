#!/bin/bash
# Rank 0 is started with a world size of 2, and rank 1 with one of 3. The error should name that cause (C7, G8), and not a second
# process that does not exist. The control gives both the same size.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, torch.distributed as dist
from check import *
rank = int(os.environ["RANK"])
try: dist.init_process_group(os.environ["BACKEND"], world_size=2 if CONTROL else 2 + rank, timeout=datetime.timedelta(seconds=20))
except RuntimeError as error: verdict("two processes claim" in str(error), f"rank {rank}: {str(error)[:150]}")
else: verdict(not CONTROL, f"rank {rank} joined")
J
local_ranks
conclude
