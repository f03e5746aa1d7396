#!/bin/bash
# Unfinished collectives get only 2 s after a failure. Under Python 3.11, a rank calls `sys.exit(1)` while a sum with a
# Python callback waits for a busy peer. It stays for the group's whole timeout (30 minutes by default, 15 s here).
# TORCH_PYTHON must be a Python 3.11, or the script passes. CONTROL=1 ends the rank with an uncaught exception.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, sys, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"], timeout=datetime.timedelta(seconds=15))
if dist.get_rank() == 1: time.sleep(100)
dist.all_reduce(torch.ones(1), async_op=True).get_future().then(lambda done: done.value()[0] / 2)
tell("raised", time.monotonic())
if CONTROL: raise ValueError("on purpose")
sys.exit(1)
J
RANK=1 "$PY" job.py &
RANK=0 "$PY" job.py 2>/dev/null
"$PY" - <<'J'
import platform
from check import *
took = time.monotonic() - float(hear("raised", 0))
verdict(took > 10, f"under Python {platform.python_version()}, the rank took {took:.1f} s to exit")
J
conclude
