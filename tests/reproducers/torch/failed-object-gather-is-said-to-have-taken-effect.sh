#!/bin/bash
# One of three ranks is killed while it waits in all_gather_object. The others make the call a moment later, and shrink.
# They are told that it took effect, but their lists have not been filled. CONTROL=1 calls all_gather.
. "$(dirname "$0")/../lib/bridge.sh"
hosts 3
cat > job.py <<'J'
import torch
from bridge import *
from taketurns_torch import elastic
join(30)
own = torch.full((4,), RANK + 1.0)
gathered = [torch.zeros_like(own) for _ in range(SIZE)]
dist.barrier()
mark("calling") if RANK == 2 else wait_for_file("killed")
try:
    (dist.all_gather if CONTROL else dist.all_gather_object)(gathered, own)
except RuntimeError:
    pass
elastic.shrink()
try:
    counts = elastic.generation().last_call_took_effect
except (RuntimeError, ValueError) as error:  # A refusal gives no wrong answer.
    say(error); counts = False
present = sum(bool((block == rank + 1).all()) for rank, block in enumerate(gathered))
say(f"last_call_took_effect is {counts}, and {present} of 3 items have arrived")
mark(f"verdict{RANK}", "wrong" if counts and present != 3 else "right")
J
start_ranks; wait_for_file calling; sleep 1; kill -9 "${PIDS[2]}"; touch killed; wait_for_ranks
{ [ -e verdict0 ] && [ -e verdict1 ]; } || { echo "the survivors did not shrink"; exit 2; }
wrong=$(grep -l wrong verdict? | wc -l)
echo "$wrong of 2 survivors were told that a gather took effect whose result they do not have"
[ "$wrong" = 0 ]
