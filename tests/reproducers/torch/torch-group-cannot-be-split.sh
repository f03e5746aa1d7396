#!/bin/bash
# P1: "subgroups ... work as they do with Gloo", and a job with both kinds of tensor names "cpu:taketurns,cuda:nccl".
# PyTorch 2.13 makes subgroups by splitting every backend of the parent, in dist.split_group(), and in init_device_mesh()
# if init_process_group() had a device_id. Both need an accelerator, so this calls the method that they end in.
# It works with Gloo, and raises "Backend taketurns is missing implementation of split".
# Cause: the backend lacks split(). In the control the subgroup comes from new_group().
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
world, total = dist.group.WORLD, torch.ones(1)
try:
    can_split = hasattr(world, "split_group") and not CONTROL
    group = world.split_group([0, 1], group_name="both") if can_split else dist.new_group([0, 1])
    group.allreduce([total]).wait()
    verdict(total.item() != 2, f"rank {dist.get_rank()}: 1 + 1 = {total.item()}")
except RuntimeError as error:
    verdict(True, f"rank {dist.get_rank()}: {error}")
dist.barrier()
dist.destroy_process_group()
J
local_ranks
conclude
