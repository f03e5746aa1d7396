#!/bin/bash
# A model has parameters of two types, and DDP has static_graph=True and a hook whose callback starts a second collective.
# The first backward() never returns, not even at the group's timeout: DDP gives all buckets of that pass the index 0, so
# none says that it is the last, and the callbacks are never allowed to communicate. A sparse embedding does the same.
# CONTROL=1 gives all parameters one type.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, threading, torch, torch.distributed as dist
from torch import nn
from check import *
dist.init_process_group(os.environ["BACKEND"], timeout=datetime.timedelta(seconds=5))
class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.body, self.head = nn.Linear(8, 8, dtype=torch.float32 if CONTROL else torch.bfloat16), nn.Linear(8, 1)
    def forward(self, inputs): return self.head(self.body(inputs.to(self.body.weight.dtype)).float())
def hook(_, bucket):
    """Sums the gradients after scaling them by the largest on any rank."""
    gradients = bucket.buffer()
    largest = gradients.abs().max()
    def add_up(_):
        dist.all_reduce(gradients.div_(largest))
        return gradients.mul_(largest)
    return dist.all_reduce(largest, dist.ReduceOp.MAX, async_op=True).get_future().then(add_up)
model = nn.parallel.DistributedDataParallel(Model(), static_graph=True)
model.register_comm_hook(None, hook)
def give_up():
    verdict(True, f"rank {dist.get_rank()} is still in backward() after 15 s, with a timeout of 5 s")
    os._exit(0)
(timer := threading.Timer(15, give_up)).start()
model(torch.ones(2, 8)).sum().backward()
timer.cancel()
verdict(False, f"rank {dist.get_rank()} has finished backward()")
dist.destroy_process_group()
J
local_ranks
conclude
