#!/bin/bash
# Each step starts an all-reduce, scales the result in a `then` callback, and reads it after wait() or after a barrier.
# With Gloo the callback has always run by then. CONTROL=1 waits for the future that `then` returns.
. "$(dirname "$0")/../lib/bridge.sh"
hosts 2
cat > job.py <<'J'
import sys, torch
from bridge import *
join(20)
STEPS, stale = 300, {"wait": 0, "barrier": 0}
for way in stale:
    for step in range(STEPS):
        gradient = torch.full([2_000_000], 1.0 + step)
        # The other rank is late, so the callback is attached before the all-reduce can end.
        if RANK == 1: wait_for_file(f"{way}{step}")
        work = dist.all_reduce(gradient, async_op=True)
        averaged = work.get_future().then(lambda future: future.value()[0].div_(SIZE))
        if RANK == 0: mark(f"{way}{step}")
        if way == "wait":
            while not work.is_completed(): time.sleep(0)
            work.wait()
        else:
            dist.barrier()
        if CONTROL: averaged.wait()
        stale[way] += gradient[-1].item() != 1.0 + step
        averaged.wait()
dist.barrier()
if RANK == 0:
    print(f"of {STEPS} reads each, {stale['wait']} after wait() and {stale['barrier']} after a barrier saw the sum instead of the average")
    sys.exit(any(stale.values()))
J
start_ranks; wait_for_ranks
[ $FAILED = 0 ]
