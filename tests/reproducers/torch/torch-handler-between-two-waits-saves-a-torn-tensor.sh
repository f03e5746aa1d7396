#!/bin/bash
# Two ranks average two tensors of weights with `async_op=True`, and at once wait for both. A signal comes during the first
# wait. Its handler runs "once a blocking call has returned, so it may save a checkpoint", and sees the second tensor half summed.
# The job has no DDP hooks. CONTROL=1 makes blocking calls. BACKEND=gloo shows that Gloo does the same.
. "$(dirname "$0")/../lib/jobs.sh"
two_hosts
shape h1 200mbit && shape h2 200mbit
cat >job.py <<'J'
import os, signal, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
weights, seen = [torch.ones(200_000), torch.ones(4 << 20)], []
def save(*_):
    time.sleep(0.45)  # It saves the optimizer first.
    seen.append((weights[1].clone() == 2).float().mean().item())
signal.signal(signal.SIGALRM, save)
for attempt in range(3):
    for tensor in weights: tensor.fill_(1)
    dist.barrier()
    signal.setitimer(signal.ITIMER_REAL, 0.02)
    works = [dist.all_reduce(tensor, async_op=not CONTROL) for tensor in weights]
    for work in filter(None, works): work.wait()
    while len(seen) <= attempt: time.sleep(0.05)
verdict(any(0 < part < 1 for part in seen), f"rank {dist.get_rank()}: the summed part of the saved tensor: {[f'{part:.0%}' for part in seen]}")
dist.destroy_process_group()
J
host_ranks
conclude
