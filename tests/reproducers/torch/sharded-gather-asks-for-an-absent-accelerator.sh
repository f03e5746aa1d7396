#!/bin/bash
# PyTorch is built for an accelerator that the host lacks, as the usual wheels are for CUDA. The tests' accelerator stands in
# for that, with a module that finds no device. A job on the CPU gathers a ShardedTensor, which then asks for that accelerator. CONTROL=1 uses Gloo.
. "$(dirname "$0")/../lib/device.sh"
cat >job.py <<'J'
import late_device, torch, torch.distributed as dist
from torch.distributed._shard import sharded_tensor
from torch.distributed._shard.sharding_spec import ChunkShardingSpec
from check import *
def current_device():
    raise RuntimeError("Found no driver for the accelerator on this host")
late_device.add()
vars(late_device).update(is_available=lambda: False, device_count=lambda: 0, current_device=current_device)
dist.init_process_group("gloo" if CONTROL else "taketurns")
rank, weights = dist.get_rank(), sharded_tensor.ones(ChunkShardingSpec(0, ["rank:0/cpu", "rank:1/cpu"]), 4, 4)
try:
    weights.gather(0, whole := torch.zeros(4, 4) if rank == 0 else None)
    verdict(rank == 0 and whole.ne(1).any(), f"rank {rank} has gathered")
except RuntimeError as error:
    verdict(True, f"rank {rank}: {str(error).splitlines()[0]}")
J
local_ranks
conclude
