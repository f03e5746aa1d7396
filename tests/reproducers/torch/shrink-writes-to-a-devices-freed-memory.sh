#!/bin/bash
# Rank 0 scatters to tensors on a device, and rank 2 is killed before its stream has reached the call. Rank 1's call fails. It frees its
# tensor's storage, as FSDP frees its buffers, and makes another tensor. The call took effect among the survivors, so shrink() writes
# the rest of its result into that other tensor. CONTROL=1 frees the tensor with `del`.
. "$(dirname "$0")/../lib/device.sh"
export WORLD_SIZE=3 TORCH_CPP_LOG_LEVEL=FATAL
cat >job.py <<'J'
import time, late_device, torch, torch.distributed as dist
from taketurns_torch import elastic
from check import *
knobs, COUNT = late_device.add(), 8_000_000
dist.init_process_group("taketurns")
rank = dist.get_rank()
data = torch.zeros(COUNT).to("late" if rank else "cpu")
late_device.synchronize()
if rank == 1:
    knobs.seconds_per_byte = 3e-7
if rank == 2:
    late_device.stall()
work = dist.scatter(data, [torch.ones(COUNT)] * 3 if rank == 0 else None, 0, async_op=True)
if rank == 2:
    time.sleep(2)
    os.kill(os.getpid(), 9)
try:
    work.wait()
except RuntimeError:
    work, knobs.seconds_per_byte = None, 0
    if CONTROL:
        del data
    else:
        data.untyped_storage().resize_(0)
    other = torch.empty(COUNT, device="late").copy_(torch.full([COUNT], 7.0))
    late_device.synchronize()
    try:
        elastic.shrink()
    except RuntimeError as error:  # It may refuse to write the result.
        print(error)
    if rank == 1:
        spoiled = int(other.cpu().ne(7).sum())
        verdict(spoiled, f"shrink() has overwritten {spoiled} elements of an unrelated tensor")
os._exit(0)
J
local_ranks 2> >(grep -v Killed >&2)
conclude
