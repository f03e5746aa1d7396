#!/bin/bash
# The default group is given a key file and a port range in pg_options. A subgroup is given only a policy, and should
# inherit the rest. To see whether it uses the key file, the ranks' files are made to differ before it is created.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
"$TAKETURNS" keygen > key0 && cp key0 key1 && "$TAKETURNS" keygen > another || exit 2
cat > job.py <<'J'
import datetime, os, torch.distributed as dist, taketurns_torch
from taketurns_torch import Options
from check import *
rank, limit = int(os.environ["RANK"]), datetime.timedelta(seconds=10)
dist.init_process_group("taketurns", pg_options=Options(key_file=f"key{rank}", ports="20000-20999"))
options = None if CONTROL else Options(policy="fair")
ports = taketurns_torch.statistics(dist.new_group(pg_options=options))["settings"]["ports"]
if rank == 1: os.replace("another", "key1")
try: dist.new_group(pg_options=options, timeout=limit); key = "formed although the key files now differ"
except (ValueError, RuntimeError): key = "was refused when the key files differed"
if rank == 0: verdict(ports != "20000-20999", f"the subgroup's port range is {ports}, and it {key}")
J
local_ranks
conclude
