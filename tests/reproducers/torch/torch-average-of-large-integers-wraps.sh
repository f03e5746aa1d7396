#!/bin/bash
# Six ranks average their clocks, as nanoseconds since 1970 in int64. The average fits the type but the sum does not, so
# each call should give the average or be refused, as by Gloo. The control averages microseconds.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank, size, wrong = dist.get_rank(), dist.get_world_size(), {}
clocks = [1_800_000_000 * 10 ** (6 if CONTROL else 9) + each for each in range(size)]
def attempt(name, call):
    result = torch.tensor([clocks[rank]])
    try: call(result)
    except RuntimeError: return
    if result.item() != sum(clocks) // size: wrong[name] = result.item()
attempt("all_reduce", lambda clock: dist.all_reduce(clock, dist.ReduceOp.AVG))
attempt("reduce", lambda clock: dist.reduce(clock, 0, dist.ReduceOp.AVG))
attempt("reduce_scatter", lambda clock: dist.reduce_scatter_tensor(clock, clock.repeat(size), dist.ReduceOp.AVG))
if rank == 0: verdict(wrong, f"the average is {sum(clocks) // size}; wrong results with no error: {wrong}")
dist.barrier()
dist.destroy_process_group()
J
WORLD_SIZE=6 local_ranks
conclude
