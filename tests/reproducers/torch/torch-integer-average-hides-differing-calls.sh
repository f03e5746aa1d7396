#!/bin/bash
# Two ranks reduce integers, and differ in the type or in the reduction. Each such call should fail, as it does for floats (P7).
# The control makes the same mistakes with floats.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank, passed = dist.get_rank(), {}
SUM, AVG = dist.ReduceOp.SUM, dist.ReduceOp.AVG
short, middle, long = (torch.float16, torch.float32, torch.float64) if CONTROL else (torch.int16, torch.int32, torch.int64)
for name, calls in {
    "types": [([1], short, AVG), ([100_001], middle, AVG)],
    "reductions": [([10, 20], long, SUM), ([10, 20], middle, AVG)],
    "sizes": [([10], long, AVG), ([10, 20], middle, AVG)],
}.items():
    values, dtype, reduction = calls[rank]
    tensor, group = torch.tensor(values, dtype=dtype), dist.new_group()
    try: dist.all_reduce(tensor, reduction, group)
    except RuntimeError: continue
    passed[name] = tensor.tolist()
if rank == 0: verdict(passed, f"results of differing calls, with no error: {passed}")
dist.barrier()
dist.destroy_process_group()
J
local_ranks
conclude
