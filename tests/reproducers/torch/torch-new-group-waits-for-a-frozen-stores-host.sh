#!/bin/bash
# P7, P8, docs/pytorch.md#failures: if a rank freezes or is cut off during new_group, the others stop waiting and raise.
# Rank 0, which holds the store unless a launcher does, is frozen. Rank 1 outwaits both the silence (3 s) and the timeout
# (8 s), until rank 0 is killed at 25 s.
# Cause: Rendezvous looks for lost ranks only between its calls of the store, and those block.
# In the control rank 1 is frozen, and rank 0 waits.
. "$(dirname "$0")/../lib/jobs.sh"
export TAKETURNS_SILENCE=3s
cat >job.py <<'J'
import datetime, os, signal, threading, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
if dist.get_rank() == int(CONTROL):
    tell("victim", os.getpid())
    time.sleep(60)
victim = int(hear("victim"))
threading.Timer(0.5, os.kill, [victim, signal.SIGSTOP]).start()
threading.Timer(25, os.kill, [victim, signal.SIGKILL]).start()
began = time.monotonic()
try: dist.new_group(timeout=datetime.timedelta(seconds=8))
except RuntimeError as error:
    waited = time.monotonic() - began
    verdict(waited > 7, f"new_group failed after {waited:.1f} s: {str(error).splitlines()[0]}")
try: os.kill(victim, signal.SIGKILL)
finally: os._exit(0)
J
local_ranks 2>/dev/null
conclude
