#!/bin/bash
# P8: unfinished collectives get only 2 s after a failure. A rank ends by a bare `raise SystemExit(1)` while a sum with a
# Python callback waits for a busy peer. It stays for the group's whole timeout (30 minutes by default, 10 s here).
# The control calls sys.exit(1) instead.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, sys, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"], timeout=datetime.timedelta(seconds=10))
if dist.get_rank() == 1: time.sleep(100)
dist.all_reduce(torch.ones(1), async_op=True).get_future().then(lambda done: done.value()[0] / 2)
tell("raised", time.monotonic())
if CONTROL: sys.exit(1)
raise SystemExit(1)
J
RANK=1 "$PY" job.py &
RANK=0 "$PY" job.py
"$PY" - <<'J'
from check import *
took = time.monotonic() - float(hear("raised", 0))
verdict(took > 7, f"the rank took {took:.1f} s to exit")
J
conclude
