#!/bin/bash
# Two ranks all-reduce a sparse float16 tensor inside a region of bfloat16 autocast, which the control leaves out.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank, failures = dist.get_rank(), []
for step in range(20):
    tensor = torch.eye(2).half().to_sparse()
    try:
        with torch.autocast("cpu", dtype=torch.bfloat16, enabled=not CONTROL): dist.all_reduce(tensor)
        if not tensor.to_dense().equal(2 * torch.eye(2).half()): failures.append("a wrong sum")
    except RuntimeError as error: failures.append(str(error))
verdict(failures, f"on rank {rank}, {len(failures)} of 20 calls failed {failures[:1]}")
dist.destroy_process_group()
J
local_ranks
conclude
