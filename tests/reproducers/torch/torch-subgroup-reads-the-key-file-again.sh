#!/bin/bash
# A job names its key file by a relative path, joins, moves to its output folder, and makes a subgroup, which should
# inherit the key. The control stays in its folder.
. "$(dirname "$0")/../lib/jobs.sh"
"$TAKETURNS" keygen >key || exit 2
cat >job.py <<'J'
import os, torch.distributed as dist
from check import *
os.environ["TAKETURNS_KEY_FILE"] = "key"
dist.init_process_group("taketurns")
os.makedirs("output", exist_ok=True)
if not CONTROL: os.chdir("output")
try:
    dist.barrier(dist.new_group())
    verdict(False, "the subgroup works")
except RuntimeError as error: verdict(True, f"new_group raised: {error}")
dist.destroy_process_group()
J
local_ranks
conclude
