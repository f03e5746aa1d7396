#!/bin/bash
# A group has Gloo for the CPU and taketurns for the device. Rank 0 starts a sum on the device, gets a signal whose handler only sets a flag,
# and makes a blocking Gloo call, which rank 1 makes before its sum. That call now waits for the sum until the timeout. CONTROL=1 sends no signal.
. "$(dirname "$0")/../lib/device.sh"
cat >job.py <<'J'
import signal, late_device, torch, torch.distributed as dist
from datetime import timedelta
from check import *
late_device.add()
import taketurns_torch
dist.init_process_group("cpu:gloo,late:taketurns", timeout=timedelta(seconds=20))
rank, data, flags = dist.get_rank(), torch.ones(4).to("late"), []
signal.signal(signal.SIGUSR1, lambda *_: flags.append(1))
try:
    if rank == 1: dist.all_reduce(torch.ones(1))
    work = dist.all_reduce(data, async_op=True)
    if rank == 0 and not CONTROL: signal.raise_signal(signal.SIGUSR1)
    if rank == 0: dist.all_reduce(torch.ones(1))
    work.wait()
    verdict(data.cpu().ne(2).any(), f"rank {rank} has its sum")
except RuntimeError as error:
    verdict(True, f"rank {rank}: {str(error)[:130]}")
J
local_ranks
conclude
