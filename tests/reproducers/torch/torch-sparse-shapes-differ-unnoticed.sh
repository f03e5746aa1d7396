#!/bin/bash
# Two ranks all-reduce sparse tensors of different shapes. Calls that differ between ranks should be an error.
# The backend compares only a weak hash of the shapes, and these pairs of small shapes have the same one.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
cat > job.py <<'J'
import itertools, os, torch, torch.distributed as dist
from check import *
def weak_hash(shape, seed=0):
    for size in shape: seed ^= size + 0x9E3779B9 + (seed << 6) + (seed >> 2)
    return seed
first, pairs = {}, []
for shape in itertools.product(range(8, 200), repeat=2):
    if (other := first.setdefault(weak_hash(shape), shape)) != shape: pairs.append((other, shape))
pairs = [((8, 8), (9, 9))] * 5 if CONTROL else pairs[:: len(pairs) // 5][:5]
dist.init_process_group(os.environ["BACKEND"])
rank, accepted = dist.get_rank(), []
for pair in pairs:
    group, dense = dist.new_group(), torch.zeros(pair[rank])
    dense[-1, -1] = 1
    try: dist.all_reduce(dense.to_sparse(), group=group); accepted.append(pair)
    except RuntimeError: pass
if rank == 0: verdict(accepted, f"{len(accepted)} of {len(pairs)} pairs of different shapes were summed with no error {accepted[:2]}")
dist.barrier(); dist.destroy_process_group()
J
local_ranks
conclude
