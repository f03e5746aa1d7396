#!/bin/bash
# P1 and P10. A daemon thread reads taketurns_torch.prometheus() again and again, as an exporter's does, and the script ends
# well. A rank then often dies of SIGABRT, with "terminate called without an active exception".
# Cause: group_named() and Group.endpoint() in csrc/module.cpp give the GIL away. An ending Python unwinds the thread as it
# takes the GIL back, which is in a destructor. In the control the thread is joined first.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, sys, threading, time, torch.distributed as dist, taketurns_torch
from check import *
rank = int(os.environ["RANK"])
def export():
    for _ in range(50 if CONTROL else 10**9):
        try: taketurns_torch.prometheus()
        except (RuntimeError, ValueError): return
aborts = 0
for attempt in range(12):
    if os.fork() == 0:
        dist.init_process_group("taketurns", f"tcp://127.0.0.1:{22000 + attempt}", rank=rank, world_size=2)
        (thread := threading.Thread(target=export, daemon=True)).start()
        thread.join() if CONTROL else time.sleep(0.1)
        dist.barrier()
        sys.exit()
    aborts += os.wait()[1] != 0
verdict(aborts > 0, f"rank {rank} was aborted in {aborts} of 12 runs")
J
local_ranks 2>/dev/null
conclude
