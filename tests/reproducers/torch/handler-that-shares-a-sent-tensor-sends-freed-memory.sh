#!/bin/bash
# Rank 0 has an isend of its weights pending. Its handler hands them to a saver by share_memory_(), as a multiprocessing queue does, and writes nothing.
# Rank 1 then receives whatever has reused the freed memory, and both calls succeed. CONTROL=1 saves a clone.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import signal, time, torch, torch.distributed as dist
from check import *
dist.init_process_group("taketurns")
weights, others = torch.ones(25_000), []
def save(*_):
    (weights.clone() if CONTROL else weights).share_memory_()
    others.extend(torch.full([24_000], 7.0) for _ in range(50))
signal.signal(signal.SIGUSR1, save)
try:
    if dist.get_rank() == 0:
        work = dist.isend(weights, 1)
        signal.raise_signal(signal.SIGUSR1)
        tell("saved"), work.wait()
    else:
        hear("saved"), dist.recv(weights.zero_(), 0)
        verdict(weights.ne(1).any(), f"rank 1 received {weights.unique()[-3:].tolist()} for ones")
except dist.DistBackendError as error:
    verdict(False, f"it raised {str(error)[:90]}")
J
local_ranks
conclude
