#!/bin/bash
# docs/pytorch.md#failures: if a rank freezes during new_group, the others stop waiting and raise. The default group of
# six is aborted, and rank 1 freezes for one and a half silences. Its neighbours raise, but rank 4 waits for the whole timeout.
# Cause: rank 4 believes the denial, while the neighbours go on counting rank 1 as lost. In the control nothing is aborted.
. "$(dirname "$0")/../lib/jobs.sh"
export WORLD_SIZE=6 TAKETURNS_SILENCE=3s
cat >job.py <<'J'
import datetime, os, signal, threading, time, torch.distributed as dist
from check import *
dist.init_process_group("taketurns")
tell(f"joined-{(rank := dist.get_rank())}", os.getpid())
pids = [int(hear(f"joined-{other}")) for other in range(6)]
if rank == 0:
    if not CONTROL: dist.group.WORLD.abort()
    time.sleep(0.5)
    os.kill(pids[1], signal.SIGSTOP)
    threading.Timer(4.5, os.kill, (pids[1], signal.SIGCONT)).start()
    tell("frozen")
hear("frozen")
began, outcome = time.monotonic(), "joined"
try: dist.new_group(timeout=datetime.timedelta(seconds=15))
except RuntimeError as error: outcome = error
waited = time.monotonic() - began
if rank != 1: verdict(waited > 12, f"rank {rank} after {waited:.1f} s: {outcome}")
tell(f"ended-{rank}")
for other in range(6): hear(f"ended-{other}")
os._exit(0)
J
local_ranks
conclude
