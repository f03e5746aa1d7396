#!/bin/bash
# One of three ranks is killed while it waits in an all_reduce of a sparse tensor. The others make the call a moment later, and
# shrink. They are told that it took effect, but their tensors still hold only their own entries. CONTROL=1 sums a dense tensor.
. "$(dirname "$0")/../lib/bridge.sh"
hosts 3
cat > job.py <<'J'
import torch
from bridge import *
from taketurns_torch import elastic
join(30)
x = torch.full((4,), RANK + 1.0)
x = x if CONTROL else x.to_sparse()
dist.barrier()
mark("calling") if RANK == 2 else wait_for_file("killed")
try:
    dist.all_reduce(x)
except RuntimeError:
    pass
elastic.shrink()
counts, held = elastic.generation().last_call_took_effect, x.to_dense().unique().tolist()
say(f"last_call_took_effect is {counts}, the sum is 6, and the tensor holds {held}")
mark(f"verdict{RANK}", "wrong" if counts and held != [6] else "right")
J
start_ranks; wait_for_file calling; sleep 1; kill -9 "${PIDS[2]}"; touch killed; wait_for_ranks
{ [ -e verdict0 ] && [ -e verdict1 ]; } || { echo "the survivors did not shrink"; exit 2; }
wrong=$(grep -l wrong verdict? | wc -l)
echo "$wrong of 2 survivors were told that a sum took effect which they do not have"
[ "$wrong" = 0 ]
