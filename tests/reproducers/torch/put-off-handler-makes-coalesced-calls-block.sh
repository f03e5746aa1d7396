#!/bin/bash
# Rank 0 starts a sum, gets a signal whose handler only sets a flag, starts coalesced sums with async_ops=True, and sends the message for
# which rank 1 waits before its sums. The coalesced calls now wait for the first sum, so the job hangs until its timeout. CONTROL=1 sends no signal.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import signal, time, torch, torch.distributed as dist
from datetime import timedelta
from check import *
dist.init_process_group("taketurns")
group = dist.new_group(timeout=timedelta(seconds=20))
rank, flags, tensors = dist.get_rank(), [], [torch.ones(4) for _ in range(3)]
signal.signal(signal.SIGUSR1, lambda *_: flags.append(1))
try:
    if rank == 1: dist.recv(torch.ones(1), 0)
    work = dist.all_reduce(tensors[0], group=group, async_op=True)
    if rank == 0 and not CONTROL: signal.raise_signal(signal.SIGUSR1)
    with dist._coalescing_manager(group, async_ops=True) as batch:
        for each in tensors[1:]: dist.all_reduce(each, group=group)
    if rank == 0: dist.send(torch.ones(1), 1)
    work.wait(), batch.wait()
    verdict(torch.cat(tensors).ne(2).any(), f"rank {rank} has its sums")
except dist.DistBackendError as error:
    verdict(True, f"rank {rank}: {str(error)[:130]}")
J
local_ranks
conclude
