#!/bin/bash
# P1, P12: both ranks get a signal at the same line, and its handler makes a sum. On rank 0 an async_op sum is unfinished, so
# the handler is held, and the program goes on into a receive. Rank 1 runs its handler before the matching send, and both
# wait until the timeout. BACKEND=gloo ends. In CONTROL=1 no rank is late.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, signal, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"], timeout=datetime.timedelta(seconds=15))
rank = dist.get_rank()
signal.signal(signal.SIGUSR1, lambda *_: dist.all_reduce(torch.ones(2)))
dist.barrier()
if rank == 1 and not CONTROL: hear("called"), time.sleep(2.5)
try:
    loss = dist.all_reduce(torch.ones(1), async_op=True)
    tell("called")
    signal.raise_signal(signal.SIGUSR1)
    (dist.send if rank else dist.recv)(torch.ones(1), 1 - rank)
    loss.wait()
    verdict(False, f"rank {rank} has finished")
except RuntimeError as error:
    verdict(True, f"rank {rank}: {error}")
J
local_ranks
conclude
