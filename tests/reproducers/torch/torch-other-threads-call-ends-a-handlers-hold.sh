#!/bin/bash
# P8: a signal comes while rank 0 waits in recv, and its handler reads the buffer for 3 s. A second thread calls a
# barrier meanwhile, and the buffer must not change under the handler. The other rank sends once the handler has begun,
# or after 7 s. In the control the barrier uses another group.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import contextlib, os, signal, threading, time, torch, torch.distributed as dist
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
    with contextlib.suppress(TimeoutError): hear("saving", 7)
    dist.send(weights, 0)
J
local_ranks
conclude
