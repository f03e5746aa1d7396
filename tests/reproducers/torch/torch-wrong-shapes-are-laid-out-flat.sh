#!/bin/bash
# Two ranks gather into outputs that have the right number of elements but the wrong shape. Each call should be refused,
# as by Gloo, or keep the ranks' rows whole. The control gives the right shapes.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank, scrambled = dist.get_rank(), []
blocks = [torch.arange(6.0).view(2, 3) + 10 * each for each in range(2)]
def attempt(name, call, is_right):
    try: call(dist.new_group())
    except (RuntimeError, ValueError): return
    if not is_right(): scrambled.append(name)
whole = torch.cat(blocks, dim=0 if CONTROL else 1)
output, outputs = torch.zeros_like(whole), [torch.zeros((2, 3) if CONTROL else (3, 2)) for _ in blocks]
attempt("all_gather_into_tensor", lambda group: dist.all_gather_into_tensor(output, blocks[rank], group), lambda: output.equal(whole))
attempt("all_gather", lambda group: dist.all_gather(outputs, blocks[rank], group), lambda: outputs[1].equal(blocks[1]))
if rank == 0: verdict(scrambled, f"calls that cut rows apart with no error: {scrambled}")
dist.barrier()
dist.destroy_process_group()
J
local_ranks
conclude
