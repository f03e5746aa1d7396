#!/bin/bash
# Under TORCH_DISTRIBUTED_DEBUG=DETAIL, two ranks start an all-reduce and call destroy_process_group, which should wait
# for it. The control leaves the variable out. It shows only with a PyTorch whose wrapper drops shutdown(), as 2.7's does.
. "$(dirname "$0")/../lib/jobs.sh"
[ -n "$CONTROL" ] || export TORCH_DISTRIBUTED_DEBUG=DETAIL
cat >job.py <<'J'
import os, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank, tensor = dist.get_rank(), torch.ones(30_000_000)
dist.all_reduce(tensor, async_op=True)
dist.destroy_process_group()
missing = tensor.ne(2).float().mean().item()
verdict(missing, f"PyTorch {torch.__version__}: on rank {rank}, {missing:.0%} of the tensor was not reduced, with no error")
J
local_ranks
conclude
