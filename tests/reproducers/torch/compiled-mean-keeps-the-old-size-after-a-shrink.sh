#!/bin/bash
# A job averages a value: a compiled helper divides it by dist.get_world_size(), and all_reduce sums the shares. After
# elastic.shrink() the helper still divides by the old size, since PyTorch has taken that for a constant.
# CONTROL=1 calls torch.compiler.reset() after the shrink.
. "$(dirname "$0")/../lib/jobs.sh"
export WORLD_SIZE=3
cat > job.py <<'J'
import contextlib, datetime, os, torch, torch.distributed as dist
from taketurns_torch import elastic
from check import *
dist.init_process_group("taketurns", timeout=datetime.timedelta(seconds=40))

@torch.compile(backend="aot_eager")
def share_of(value): return value / dist.get_world_size()

def mean(value):
    dist.all_reduce(share := share_of(torch.tensor(value)))
    return share.item()

assert mean(6.0) == 6
if dist.get_rank() == 2: os._exit(1)
with contextlib.suppress(RuntimeError): dist.barrier()
elastic.shrink()
if CONTROL: torch.compiler.reset()
verdict((result := mean(6.0)) != 6, f"rank {dist.get_rank()}: the mean of 6 and 6 is {result}")
dist.destroy_process_group()
J
local_ranks
conclude
