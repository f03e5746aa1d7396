#!/bin/bash
# docs/pytorch.md#failures: a stalled call stands still while a signal handler runs. Rank 0's handler reads the buffer of
# its recv for 3 s. A second thread calls a barrier meanwhile, and the buffer changes under the handler.
# Cause: Communicator::submit releases every hold, whichever thread calls, and also that of a receive.
# In the control the barrier uses another group.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, signal, threading, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank, group = dist.get_rank(), dist.new_group() if CONTROL else None
weights = torch.full([100_000], float(rank))
def save(*_):
    first = weights[0].item()
    tell("saving")
    time.sleep(3)
    verdict(weights[-1].item() != first, f"the checkpoint begins with {first} and ends with {weights[-1].item()}")
signal.signal(signal.SIGUSR1, save)
threading.Thread(target=lambda: (hear("saving"), dist.barrier(group))).start()
if rank == 0:
    threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGUSR1]).start()
    dist.recv(weights, 1)
else:
    hear("saving")
    dist.send(weights, 0)
J
local_ranks
conclude
