#!/bin/bash
# Two ranks average integers on a device, twice. Rank 0's device fills up once its first call has taken its staging tensor. That call raises
# OutOfMemoryError, so the rank frees memory and repeats it, as the guide allows. But it had succeeded on rank 1, so the repeat meets
# that rank's second call. CONTROL=1 lets the device fill up before the call.
. "$(dirname "$0")/../lib/device.sh"
export TORCH_CPP_LOG_LEVEL=FATAL
cat >job.py <<'J'
import time, late_device, torch, torch.distributed as dist
from check import *
knobs = late_device.add()
dist.init_process_group("taketurns")
rank, (first, second) = dist.get_rank(), (torch.full([1000], value, dtype=torch.int32).to("late") for value in (10, 1000))
def average(tensor, fills_up=False):
    knobs.device_limit = 0 if fills_up and CONTROL else 1 << 62
    work = dist.all_reduce(tensor, dist.ReduceOp.AVG, async_op=True)
    knobs.device_limit = 0 if fills_up else 1 << 62
    work.wait()
try:
    time.sleep(0.5 * rank)
    try:
        average(first, fills_up=rank == 0)
    except torch.OutOfMemoryError:
        average(first)
    knobs.device_limit = 1 << 62
    if rank == 0:
        verdict(first.cpu().ne(10).any(), f"rank 0 got {first.cpu()[0]} as the average of two tens")
    average(second)
except dist.DistBackendError as error:
    verdict(False, f"rank {rank}: {error}")
J
local_ranks
sort -r -o verdicts verdicts
conclude
