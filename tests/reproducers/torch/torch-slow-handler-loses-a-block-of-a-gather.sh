#!/bin/bash
# B2, G3, C11: a collective that succeeds has its results. Three ranks call a blocking all_gather: rank 2 first, then rank
# 1, and rank 0 seconds later. While rank 1 waits, a signal's handler of its own runs for half a second, and touches
# nothing. Rank 1's call then returns with no error, and without rank 2's block. So do gather and all_to_all.
# A buffer stays posted once its message has arrived, though the stream may still hold an early message in its own
# memory. It is copied to the caller's buffer later, and the stale shadow over that. In the control the handler takes
# 0.1 s, so the call does not go on in a shadow.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, signal, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank = dist.get_rank()
for step in (1, 2):
    blocks = [torch.zeros(20_000) for _ in range(3)]
    if step == 2:
        time.sleep([3.5, 0.2, 0][rank])
        if rank == 1:
            signal.signal(signal.SIGALRM, lambda *_: time.sleep(0.1 if CONTROL else 0.5))
            signal.setitimer(signal.ITIMER_REAL, 0.1)
    dist.all_gather(blocks, torch.full((20_000,), rank + 1.0))
values = [block.unique().tolist() for block in blocks]
verdict(values != [[1], [2], [3]], f"rank {rank} gathered {values}")
dist.destroy_process_group()
J
WORLD_SIZE=3 local_ranks
conclude
