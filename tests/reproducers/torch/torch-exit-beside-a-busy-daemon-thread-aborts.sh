#!/bin/bash
# P1 (docs/pytorch.md: "Daemon threads that wait for a group stay asleep" when the script ends). A daemon thread sums a counter
# across the ranks again and again, in a group of its own, and the script ends well. A rank then often dies of SIGABRT,
# with "terminate called without an active exception", so the launcher calls the job failed.
# Cause: the thread may be on its way into or out of a call, and gets the GIL only once Python is shutting down. It is stopped
# only at its next call or wait. Closing the groups mostly gave it the time to get there, but they now stay open for `__del__`
# methods, so leaving gives the GIL away only for a moment. In the control the thread is joined first.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, sys, threading, time, torch, torch.distributed as dist
from check import *
rank, count = int(os.environ["RANK"]), torch.zeros(1)
def report(group):
    for _ in range(50 if CONTROL else 10**9):
        try: dist.all_reduce(count, group=group)
        except RuntimeError: return
        time.sleep(0.001)
aborts = 0
for attempt in range(16):
    if os.fork() == 0:
        dist.init_process_group(os.environ["BACKEND"], f"tcp://127.0.0.1:{22000 + attempt}", rank=rank, world_size=2)
        (thread := threading.Thread(target=report, args=[dist.new_group()], daemon=True)).start()
        thread.join() if CONTROL else time.sleep(0.1)
        dist.barrier()
        sys.exit()
    aborts += os.wait()[1] != 0
verdict(aborts > 0, f"rank {rank} was aborted in {aborts} of 16 runs")
J
local_ranks 2>/dev/null
conclude
