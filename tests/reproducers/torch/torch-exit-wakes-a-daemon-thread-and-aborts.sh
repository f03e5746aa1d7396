#!/bin/bash
# C3, P1: a script may end with its groups open. Rank 0 has daemon threads that listen for a message which never comes,
# and its script ends well. The process often dies of SIGABRT. With BACKEND=gloo it exits with 0.
# Cause: leave_at_exit() closes the groups, which wakes those threads just as Python ends. One that then asks for the GIL
# is unwound through a destructor in PyTorch's binding of wait(). The Python module's resume() guards against this.
# In the control the threads wait for something else.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, sys, threading, time, torch, torch.distributed as dist
from check import *
rank = int(os.environ["RANK"])
def listen(tag):
    try: time.sleep(60) if CONTROL else dist.recv(torch.ones(1), 1, tag=tag)
    except RuntimeError: pass
aborts = 0
for attempt in range(8):
    if os.fork() == 0:
        dist.init_process_group(os.environ["BACKEND"], f"tcp://127.0.0.1:{22000 + attempt}", rank=rank, world_size=2)
        for tag in range(4 * (rank == 0)): threading.Thread(target=listen, args=[tag], daemon=True).start()
        time.sleep(0.2)
        dist.barrier()
        if rank == 0: sys.exit()
        hear(f"ended-{attempt}")
        os._exit(0)
    aborts += os.wait()[1] != 0
    if rank == 0: tell(f"ended-{attempt}")
if rank == 0: verdict(aborts > 0, f"rank 0 was aborted in {aborts} of 8 runs")
J
local_ranks
conclude
