#!/bin/bash
# Five stages pass a message on, and all but the last have begun a sum before. Each gets a signal whose handler only sets a flag, and
# stands still in turn, so the job meets its timeout of 15 s. CONTROL=1 sends no signal.
. "$(dirname "$0")/../lib/jobs.sh"
export WORLD_SIZE=5
cat >job.py <<'J'
import os, signal, threading, time, torch, torch.distributed as dist
from datetime import timedelta
from check import *
dist.init_process_group("taketurns")
group = dist.new_group(timeout=timedelta(seconds=15))
rank, last, flags, data, total = dist.get_rank(), dist.get_world_size() - 1, [], torch.ones(1), torch.ones(1)
signal.signal(signal.SIGUSR1, lambda *_: flags.append(1))
dist.barrier()
start = time.monotonic()
if not CONTROL: threading.Timer(1, os.kill, [os.getpid(), signal.SIGUSR1]).start()
try:
    if rank < last: work = dist.all_reduce(total, group=group, async_op=True)
    dist.recv(data, rank - 1, group) if rank else time.sleep(2)
    if rank < last: dist.send(data, rank + 1, group)
    else: work = dist.all_reduce(total, group=group, async_op=True)
    work.wait()
    verdict(False, f"rank {rank} took {time.monotonic() - start:.1f} s")
except dist.DistBackendError as error:
    verdict(True, f"rank {rank} after {time.monotonic() - start:.1f} s: {str(error)[:110]}")
J
local_ranks
conclude
