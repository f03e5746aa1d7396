#!/bin/bash
# P1, B2: programs "work as they do with Gloo", and a handler "may save a checkpoint". This one saves averaged weights in
# the usual way: it copies them in, saves, and puts the weights back. It runs while a blocking sum of the weights waits for
# a slow rank, and both ranks then get a wrong sum with no error. With Gloo a handler runs only after a blocking call.
# Cause: a hold stops only writes. Sends go on from the caller's buffers, and the shadow is copied 0.2 s into the handler.
# In the control the handler only reads.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, signal, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
weights, averaged = torch.ones(4_000_000), torch.full((4_000_000,), 7.0)
def checkpoint(*_):
    kept = weights.clone()
    if not CONTROL: weights.copy_(averaged)
    time.sleep(1.5)
    if not CONTROL: weights.copy_(kept)
dist.barrier()
if dist.get_rank() == 0:
    signal.signal(signal.SIGALRM, checkpoint)
    signal.setitimer(signal.ITIMER_REAL, 0.3)
else:
    time.sleep(3)
dist.all_reduce(weights)
time.sleep(0.1)
values = weights.unique().tolist()
verdict(values != [2], f"rank {dist.get_rank()}: 1 + 1 = {values}")
dist.destroy_process_group()
J
local_ranks
conclude
