#!/bin/bash
# P5, P11: "`wait()`, `is_completed()`, `barrier` and `destroy_process_group` return only after [callbacks] have run". A DDP
# hook's callback only computes: it divides the sum. The hook reads the result after a barrier, or once is_completed() is true,
# and gets it undivided. CONTROL=1 calls wait().
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import time, torch, torch.distributed as dist
from check import *
dist.init_process_group("taketurns")
def average(future):
    time.sleep(0.1)
    return future.value()[0].div_(2)
def hook(way, bucket):
    work = dist.all_reduce(bucket.buffer(), async_op=True)
    work.get_future().then(average)
    if CONTROL: work.wait()
    if way == "barrier": dist.barrier()
    while way == "is_completed" and not work.is_completed(): time.sleep(0.001)
    (clipped := torch.futures.Future()).set_result(bucket.buffer().clamp(-5, 5))
    return clipped
for way in ("barrier", "is_completed"):
    model, gradients = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(1, 1, bias=False)), []
    model.register_comm_hook(way, hook)
    for step in range(3):
        model.zero_grad()
        model(torch.ones(1)).backward()
        gradients.append(model.module.weight.grad.item())
    verdict(gradients != [1] * 3, f"after {way}, the averages of 1 and 1 are {gradients}")
J
local_ranks
conclude
