#!/bin/bash
# P1, P8: a signal's handler may save a checkpoint. Both ranks get SIGUSR1, and their handlers meet in a Gloo group, as
# a distributed checkpoint does. Rank 0 gets it while it waits in a sum for rank 1, which gets it 1 s after joining that.
# Rank 1's handler does not run, and the job hangs until a timeout.
# In the control the signals come after the sum.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, signal, threading, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank = dist.get_rank()
side = dist.new_group(backend="gloo", timeout=datetime.timedelta(seconds=15))
saved = []
def checkpoint(*_):
    dist.barrier(group=side)
    saved.append(time.monotonic())
signal.signal(signal.SIGUSR1, checkpoint)
x = torch.ones(1 << 20)
dist.all_reduce(x)
start = time.monotonic()
threading.Timer(4 if CONTROL else (2, 4)[rank], os.kill, (os.getpid(), signal.SIGUSR1)).start()
try:
    if rank == 1: time.sleep(3)
    dist.all_reduce(x)
    while not saved: time.sleep(0.05)
    verdict(saved[0] - start > 10, f"rank {rank}: saved after {saved[0] - start:.1f} s")
except RuntimeError as error:
    verdict(True, f"rank {rank}, after {time.monotonic() - start:.1f} s: {str(error).splitlines()[0]}")
J
local_ranks
conclude
