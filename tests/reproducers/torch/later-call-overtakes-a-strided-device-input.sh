#!/bin/bash
# Two ranks gather a column of a matrix on a device, and then overwrite the matrix by a broadcast, with a stream for each call. The
# first stream is late on rank 1. The gather then holds what the later broadcast has written. CONTROL=1 gathers a row, which is contiguous.
. "$(dirname "$0")/../lib/device.sh"
cat >job.py <<'J'
import late_device, torch, torch.distributed as dist
from check import *
late_device.add()
dist.init_process_group("taketurns")
rank = dist.get_rank()
def gathered(device):
    matrix, whole = torch.full([32, 32], 1.0 + rank).to(device), torch.zeros(64).to(device)
    late_device.synchronize()
    with late_device.stream(late_device.Stream()):
        late_device.sleep(0.5 * rank)
        first = dist.all_gather_into_tensor(whole, matrix[0] if CONTROL else matrix[:, 0], async_op=True)
    with late_device.stream(late_device.Stream()):
        second = dist.broadcast(matrix, 0, async_op=True)
    first.wait(), second.wait()
    return whole.cpu()[::32].tolist()
expected, actual = gathered("cpu"), gathered("late")
verdict(actual != expected, f"rank {rank} gathered {actual} on the device, and {expected} on the CPU")
dist.destroy_process_group()
J
local_ranks
conclude
