#!/bin/bash
# Rank 0 averages integers with a block too many, catches the refusal and goes on. An invalid call changes nothing (G8), so the
# next sum should succeed. The control makes the same mistake in a sum.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import contextlib, os, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
tensor = torch.tensor([1])
if dist.get_rank() == 0:
    with contextlib.suppress(RuntimeError, ValueError):
        dist.reduce_scatter(tensor.clone(), [tensor] * 3, dist.ReduceOp.SUM if CONTROL else dist.ReduceOp.AVG)
try: dist.all_reduce(tensor)
except RuntimeError as error: verdict(True, f"the next sum failed: {str(error)[:150]}")
else: verdict(tensor.item() != 2, f"the next sum was {tensor.item()}")
J
local_ranks
conclude
