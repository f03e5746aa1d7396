#!/bin/bash
# Each rank projects an all-reduced float32 matrix in a `then` callback, and meanwhile works under autocast, where it also waits.
# The rank that computes longer has its callback run in the background, and the other has it run inside wait().
# Both should get the same float32 result. CONTROL=1 turns autocast off.
. "$(dirname "$0")/../lib/bridge.sh"
hosts 2
cat > job.py <<'J'
import sys, torch
from bridge import *
join(20)
torch.manual_seed(0)
basis, STEPS, differing = torch.randn(200, 200), 20, 0
for step in range(STEPS):
    matrix = torch.randn(1000, 200)
    # Rank 0 attaches its callback before the all-reduce can end, so that no backend may run it inside `then`.
    if RANK == 1: wait_for_file(f"attached{step}"); time.sleep(0.02)
    work = dist.all_reduce(matrix, async_op=True)
    projected = work.get_future().then(lambda future: (future.value()[0] @ basis).float())
    if RANK == 0: mark(f"attached{step}")
    with torch.autocast("cpu", enabled=not CONTROL):
        if RANK == 1: time.sleep(0.1)
        work.wait()
    results = [torch.empty(1000, 200) for _ in range(SIZE)]
    dist.all_gather(results, projected.wait())
    differing += not torch.allclose(*results, atol=1e-3)
if RANK == 0: print(f"the two ranks' results differed in {differing} of {STEPS} steps")
dist.barrier()
sys.exit(differing > 0)
J
start_ranks; wait_for_ranks
[ $FAILED = 0 ]
