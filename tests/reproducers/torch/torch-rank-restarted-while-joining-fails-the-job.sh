#!/bin/bash
# P9: a failed job can restart or regroup. Rank 1 is killed and started again while ranks 0 and 1 wait for a late rank 2.
# Only one process holds each rank at a time, but all fail with "two processes claim rank 1". The last release joined.
# Cause: a claim (claims.py) outlives its process. The control kills nothing.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, sys, torch, torch.distributed as dist
from check import *
tell(sys.argv[1])
if os.environ["RANK"] == "2": hear("go")
try:
    store = dist.FileStore("/run/store", -1)
    dist.init_process_group(os.environ["BACKEND"], store=store, rank=int(os.environ["RANK"]), world_size=3,
                            timeout=datetime.timedelta(seconds=30))
    dist.all_reduce(x := torch.ones(1))
    verdict(x.item() != 3, f"the sum is {x.item()}")
    dist.destroy_process_group()
except RuntimeError as error: verdict(True, str(error).splitlines()[0])
J
after() { until [ -e "note-$1" ]; do sleep 0.1; done; }
RANK=0 "$PY" job.py zero &
RANK=2 "$PY" job.py two &
RANK=1 "$PY" job.py one &
after zero && after one && sleep 2
if [ -z "$CONTROL" ]; then
  kill -KILL $! && wait $! 2>/dev/null
  RANK=1 "$PY" job.py again &
  after again && sleep 2
fi
touch note-go
wait
conclude
