#!/bin/bash
# P1, C11: a blocking sum succeeds and leaves the rank's own values. While it waits for a late rank, a signal's handler
# swaps other weights in, saves them, meets the other rank at a barrier, and swaps the weights back. The manual lets a
# handler change those tensors, and Gloo runs it after the call. The barrier's Task::settle() writes the interrupted
# call's result back in the middle of the handler, which then overwrites it.
# The control's handler has its barrier after it has swapped the weights back.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, signal, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank = dist.get_rank()
weights, average = torch.full((1000,), 100.0**rank), torch.zeros(1000)
def save(*_):
    kept = weights.clone()
    weights.copy_(average)
    torch.save(weights, f"checkpoint-{rank}")
    if not CONTROL: dist.barrier()
    weights.copy_(kept)
    if CONTROL: dist.barrier()
signal.signal(signal.SIGALRM, save)
dist.barrier()
if rank == 0: signal.setitimer(signal.ITIMER_REAL, 0.5)
else: time.sleep(2.5)
dist.all_reduce(weights)
if rank == 1: signal.raise_signal(signal.SIGALRM)
verdict(weights[0].item() != 101, f"rank {rank}: 1 + 100 = {weights[0].item()}")
J
local_ranks
conclude
