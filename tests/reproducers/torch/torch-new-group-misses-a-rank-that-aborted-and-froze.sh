#!/bin/bash
# docs/pytorch.md#failures: if a rank freezes during new_group, the others stop waiting and raise. Rank 1 of six aborts
# the default group, and then freezes. Rank 4 does not raise after TAKETURNS_SILENCE, but waits for the whole timeout.
# Cause: in a group that had failed, only a silent rank's neighbours knew of it. In the control rank 1 does not abort.
. "$(dirname "$0")/../lib/jobs.sh"
export WORLD_SIZE=6 TAKETURNS_SILENCE=3s
cat >job.py <<'J'
import datetime, os, signal, time, torch.distributed as dist
from check import *
dist.init_process_group("taketurns")
tell(f"joined-{dist.get_rank()}")
if dist.get_rank() == 1:
    for rank in range(6): hear(f"joined-{rank}")
    if not CONTROL: dist.group.WORLD.abort()
    time.sleep(0.5)
    tell("victim", os.getpid())
    os.kill(os.getpid(), signal.SIGSTOP)
victim, began = int(hear("victim")), time.monotonic()
try: dist.new_group(timeout=datetime.timedelta(seconds=15))
except RuntimeError as error:
    waited = time.monotonic() - began
    verdict(waited > 12, f"rank {dist.get_rank()} raised after {waited:.1f} s: {error}")
tell(f"raised-{dist.get_rank()}")
for rank in (0, 2, 3, 4, 5): hear(f"raised-{rank}")
if dist.get_rank() == 0: os.kill(victim, signal.SIGKILL)
os._exit(0)
J
local_ranks 2>/dev/null
conclude
