#!/bin/bash
# A rank freezes, as when its host dies, and the other calls new_group. That should raise after TAKETURNS_SILENCE, which is
# 2 s here, and not wait for the whole timeout, which is 20 s here and 30 min by default. The control kills the rank.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
cat > job.py <<'J'
import datetime, os, signal, time, torch.distributed as dist
from check import *
dist.init_process_group("taketurns")
if dist.get_rank() == 1: tell("pid", os.getpid()); time.sleep(80)
pid = int(hear("pid")); os.kill(pid, signal.SIGKILL if CONTROL else signal.SIGSTOP); start = time.monotonic()
try: dist.new_group(timeout=datetime.timedelta(seconds=20))
except RuntimeError as error:
    took = time.monotonic() - start
    verdict(took > 6, f"new_group raised {type(error).__name__} after {took:.1f} s: {error}")
if not CONTROL: os.kill(pid, signal.SIGKILL)
J
TAKETURNS_SILENCE=2s local_ranks 2> errors
conclude
