#!/bin/bash
# A DDP hook sums a flag in a Gloo group, and both that sum's callback and the hook itself exchange a message with one tag. In the
# first steps the sum has ended when the callback is attached, so that runs at once, but its tag must count as a callback's. In step 3
# rank 1 is early, and its hook must not take the message of rank 0's callback. CONTROL=1 gives the callback another tag.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import time, torch, torch.distributed as dist
from check import *
dist.init_process_group("taketurns")
rank, gloo, wrong = dist.get_rank(), dist.new_group(backend="gloo"), []
def exchange(value, tag):
    for work in [dist.isend(torch.tensor(value), 1 - rank, tag=tag), dist.irecv(got := torch.tensor(0), 1 - rank, tag=tag)]: work.wait()
    if got != value: wrong.append(f"{got} for {value} in step {step}")
def hook(_, bucket):
    is_early = step == 3 and rank == 1
    if step == 3 and rank == 0: hear("attached")
    flag = dist.all_reduce(torch.ones(1), group=gloo, async_op=True).get_future()
    while not is_early and not flag.done(): time.sleep(0.01)  # As a slow compression would.
    reported = flag.then(lambda _: (time.sleep(2 * is_early), exchange(100, int(bool(CONTROL)))))
    if is_early: tell("attached")
    exchange(1, 0)
    reported.wait()
    return dist.all_reduce(bucket.buffer(), async_op=True).get_future().then(lambda done: done.value()[0])
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(4, 4))
model.register_comm_hook(None, hook)
try:
    for step in range(5): model(torch.ones(4)).sum().backward()
    ending = "no error"
except RuntimeError as error:
    ending = str(error).splitlines()[0][:100]
verdict(wrong, f"rank {rank} got {wrong or 'no wrong message'}, with {ending}")
J
local_ranks 2>/dev/null
conclude
