#!/bin/bash
# docs/pytorch.md#failures: a handler never runs while data is moving, so it may save a checkpoint. A signal comes in the
# first microseconds of a blocking all_reduce, and the tensor changes under its handler.
# Cause: PyTorch's Python code starts the collective and then calls wait(). A handler that runs between the two is not
# held back. In the control the signal comes 20 ms into the call.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, random, signal, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank, torn = dist.get_rank(), []
def save(_, frame):
    first = weights[0].item()
    time.sleep(0.15)
    if weights[-1].item() != first: torn.append(frame.f_code.co_name)
signal.signal(signal.SIGALRM, save)
for step in range(40):
    weights = torch.ones(100_000)
    dist.barrier()
    if rank == 0: signal.setitimer(signal.ITIMER_REAL, 0.02 if CONTROL else random.uniform(1e-6, 2e-4))
    else: time.sleep(0.1)
    dist.all_reduce(weights)
if rank == 0: verdict(bool(torn), f"{len(torn)} of 40 checkpoints are torn, by handlers that ran in {set(torn)}")
J
local_ranks
conclude
