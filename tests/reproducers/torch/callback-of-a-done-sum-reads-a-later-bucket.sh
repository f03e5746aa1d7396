#!/bin/bash
# P1, P11: a callback runs "at once if the future is already done", and in a DDP hook if that has "waited for" it. This hook sums in
# one workspace, and waits by torch.futures.wait_all (or WAY=poll, or WAY=barrier). Its callback sums a count, and divides by it.
# The callback is put off at that sum, so buckets silently get the last one's gradients. BACKEND=gloo is right.
# CONTROL=1 waits by work.wait().
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
class Model(torch.nn.ParameterList):
    def forward(self, x): return sum((number + 1) * x * weight.sum() for number, weight in enumerate(self))
    __call__ = torch.nn.Module.__call__
def average(done):
    dist.all_reduce(samples := torch.ones(1))
    return done.value()[0] / samples
def hook(workspace, bucket):
    work = dist.all_reduce(workspace[: bucket.buffer().numel()].copy_(bucket.buffer()), async_op=True)
    future = work.get_future()
    ways = {"all": lambda: torch.futures.wait_all([future]), "poll": lambda: list(iter(future.done, True)), "barrier": dist.barrier}
    work.wait() if CONTROL else ways[os.environ.get("WAY", "all")]()
    return future.then(average)
model = torch.nn.parallel.DistributedDataParallel(Model(torch.ones(4096) for _ in range(8)), bucket_cap_mb=0.01)
model.register_comm_hook(torch.empty(8 * 4096), hook)
wrong = 0
for step in range(20):
    model.zero_grad()
    model(torch.ones(())).backward()
    wrong += sum(bool((weight.grad != number + 1).any()) for number, weight in enumerate(model.module))
verdict(wrong, f"rank {dist.get_rank()}: {wrong} of 160 gradients are wrong")
dist.destroy_process_group()
J
local_ranks
conclude
