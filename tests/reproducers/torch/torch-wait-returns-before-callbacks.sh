#!/bin/bash
# A program attaches its averaging to an all_reduce with get_future().then(), computes, and calls work.wait().
# With Gloo (BACKEND=gloo), wait() returns only once the callback has ended, so the tensor is always the average.
# The control waits for the future that then() returned.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
cat > job.py <<'J'
import os, random, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
gradient, wrong, TRIES = torch.empty(8 << 20), 0, 150
gradient.fill_(1); dist.all_reduce(gradient)
start = time.monotonic(); dist.all_reduce(gradient); usual = time.monotonic() - start
for attempt in range(TRIES):
    gradient.fill_(1); dist.barrier()
    work = dist.all_reduce(gradient, async_op=True)
    averaged = work.get_future().then(lambda done: done.value()[0].div_(2))
    time.sleep(random.uniform(0, 2 * usual))  # Other work.
    averaged.wait() if CONTROL else work.wait()
    wrong += gradient[-1].item() != 1
    averaged.wait()
wrong = torch.tensor(wrong); dist.all_reduce(wrong)
if dist.get_rank() == 0: verdict(wrong > 0, f"after {wrong} of {2 * TRIES} waits the tensor held the sum and not the average")
dist.destroy_process_group()
J
local_ranks
conclude
