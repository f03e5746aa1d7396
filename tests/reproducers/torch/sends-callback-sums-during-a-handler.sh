#!/bin/bash
# The callback of an isend starts a sum of the weights. The peer receives while rank 0's handler saves, so the weights change under it,
# though nothing waits. CONTROL=1 attaches the callback to an irecv.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import contextlib, signal, time, torch, torch.distributed as dist
from check import *
dist.init_process_group("taketurns")
rank, weights, message = dist.get_rank(), torch.ones(1000), torch.ones(1_000_000)
def save(*_):
    before = weights[0].item()
    tell("saving"), time.sleep(3)
    verdict(weights[-1] != before, f"the handler saw {before} and then {weights[-1].item()}")
signal.signal(signal.SIGUSR1, save)
if rank == 1:
    with contextlib.suppress(TimeoutError): hear("saving", 8)
work = (dist.isend if (rank == 0) != bool(CONTROL) else dist.irecv)(message, 1 - rank)
done = work.get_future().then(lambda _: dist.all_reduce(weights))
if rank == 0: signal.raise_signal(signal.SIGUSR1)
done.wait()
dist.destroy_process_group()
J
local_ranks
conclude
