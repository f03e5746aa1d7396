#!/bin/bash
# Both ranks attach the same callback, a sum, to a future of their own, and then train. Rank 0 completes its future in
# step 2, and rank 1 in step 5. The job must not hang. The sums must be right, or fail because the ranks differ. In the
# control both complete it in step 2.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"], timeout=datetime.timedelta(seconds=10))
rank = dist.get_rank()
total, ready = torch.tensor([1]), torch.futures.Future()
summed = ready.then(lambda _: dist.all_reduce(total, async_op=True))
try:
    for step in range(8):
        if step == (2 if CONTROL or rank == 0 else 5): ready.set_result(None)
        dist.all_reduce(x := torch.tensor([100]))
        assert x.item() == 200
    summed.wait().wait()
    verdict(total.item() != 2, f"rank {rank}: 1 + 1 = {total.item()}")
except RuntimeError as error:
    verdict(CONTROL or "the ranks differ" not in str(error), f"rank {rank}, step {step}: {str(error).splitlines()[0]}")
J
local_ranks
conclude
