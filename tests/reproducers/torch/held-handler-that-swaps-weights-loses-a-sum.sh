#!/bin/bash
# P1, P12: a handler "may save a checkpoint". This one saves averaged weights by swapping `.data`, and puts the weights back.
# Its signal comes while an async_op sum waits for a late rank. So it is held, and then runs inside the next, blocking sum,
# which has taken the tensor's memory already. That sum returns unsummed. BACKEND=gloo is right. CONTROL=1 sends no signal.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, signal, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
weights, averaged = torch.ones(1000), torch.full((1000,), 7.0)
def checkpoint(*_):
    kept = weights.data.clone()
    weights.data = averaged
    torch.save(weights, "checkpoint")
    weights.data = kept
signal.signal(signal.SIGUSR1, checkpoint)
dist.barrier()
if dist.get_rank() == 1: hear("signalled"), time.sleep(2.5)
loss = dist.all_reduce(torch.ones(1), async_op=True)
if dist.get_rank() == 0:
    tell("signalled")
    if not CONTROL: signal.raise_signal(signal.SIGUSR1)
dist.all_reduce(weights)
loss.wait()
values = weights.unique().tolist()
verdict(values != [2], f"rank {dist.get_rank()}: 1 + 1 = {values}")
dist.destroy_process_group()
J
local_ranks
conclude
