#!/bin/bash
# Three ranks gather one column each into a matrix, and scatter the columns of a sum. Each call should be refused, as by Gloo,
# or treat the blocks as columns (P3). The matrix is square. In the control it has one more row.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank, size, wrong = dist.get_rank(), dist.get_world_size(), {}
matrix = torch.arange((size + CONTROL) * size).view(-1, size)
column = matrix[:, [rank]]
def attempt(name, call, source, expected):
    result = torch.zeros_like(expected)
    try: call(result, source)
    except RuntimeError: return
    if not torch.equal(result, expected): wrong[name] = result.tolist()
attempt("all_gather", dist.all_gather_into_tensor, column, matrix)
attempt("reduce_scatter", dist.reduce_scatter_tensor, matrix, size * column)
if rank == 0: verdict(wrong, f"transposed with no error: {wrong}")
dist.barrier()
dist.destroy_process_group()
J
WORLD_SIZE=3 local_ranks
conclude
