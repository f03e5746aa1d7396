#!/bin/bash
# A job averages its weights with a blocking all_reduce, and its SIGUSR1 handler saves a checkpoint, as jobs under Slurm do.
# With Gloo (BACKEND=gloo) the handler sees the weights from before or after the call, and never a mixture.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
two_hosts; shape h1 200mbit; shape h2 200mbit
cat > job.py <<'J'
import os, signal, threading, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank, weights, saved, TRIES = dist.get_rank(), torch.empty(4 << 20), [], 5
signal.signal(signal.SIGUSR1, lambda *_: saved.append(weights.clone()))
for attempt in range(TRIES):
    weights.fill_(1); dist.barrier()
    if rank == 0 and not CONTROL: threading.Timer(0.25, os.kill, (os.getpid(), signal.SIGUSR1)).start()
    dist.all_reduce(weights)
    if rank == 0 and CONTROL: signal.raise_signal(signal.SIGUSR1)
    time.sleep(0.1)
torn = [f"{(copy == 2).float().mean():.0%}" for copy in saved if len(copy.unique()) > 1]
if rank == 0 and len(saved) == TRIES: verdict(torn, f"{len(torn)} of {TRIES} checkpoints were partly reduced {torn}")
dist.destroy_process_group()
J
host_ranks
conclude
