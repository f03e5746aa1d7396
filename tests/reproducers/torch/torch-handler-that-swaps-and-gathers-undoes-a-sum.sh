#!/bin/bash
# P1, B2: if a handler makes a collective on the tensors of a blocking call, "the group fails if the handler changes them
# too". The ranks sum `weights.data`. Their handlers swap averaged weights in, gather them for a checkpoint, and swap back.
# The rank that was waiting loses its sum and saves the wrong weights, with no error. With Gloo all is right.
# In the control the call takes `weights` itself, and the group fails as promised.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, signal, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank = dist.get_rank()
weights, averaged, saved = torch.nn.Parameter(torch.ones(1000)), torch.full((1000,), 7.0), torch.zeros(2000)
@torch.no_grad()
def checkpoint(*_):
    kept = weights.clone()
    weights.copy_(averaged)
    dist.all_gather(list(saved.chunk(2)), weights)
    weights.copy_(kept)
signal.signal(signal.SIGALRM, checkpoint)
dist.barrier()
try:
    signal.setitimer(signal.ITIMER_REAL, 0.3) if rank == 0 else time.sleep(3)
    dist.all_reduce(weights if CONTROL else weights.data)
    if rank == 1: signal.raise_signal(signal.SIGALRM)
    time.sleep(0.1)
    sums, values = weights.unique().tolist(), saved.unique().tolist()
    verdict(sums != [2] or values != [7], f"rank {rank}: 1 + 1 = {sums}, and the checkpoint of 7s holds {values}")
except dist.DistBackendError as error:
    verdict(False, f"rank {rank}: {error}")
J
local_ranks
conclude
