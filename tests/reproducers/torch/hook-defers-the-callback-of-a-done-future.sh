#!/bin/bash
# P1, P11: a callback runs "at once if the future is already done". In a DDP hook it is handed to another thread instead, and
# races with the next bucket's hook. Here a hook sums in one workspace with a blocking call, under PyTorch's
# fp16_compress_wrapper, so buckets silently get each other's gradients. BACKEND=gloo is right. CONTROL=1 shares no workspace.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, torch, torch.distributed as dist
from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import fp16_compress_wrapper
from check import *
dist.init_process_group(os.environ["BACKEND"])
class Model(torch.nn.ParameterList):
    def forward(self, x): return sum((number + 1) * x * weight.sum() for number, weight in enumerate(self))
    __call__ = torch.nn.Module.__call__
def blocking_sum(workspace, bucket):
    total = (workspace.clone() if CONTROL else workspace)[: bucket.buffer().numel()].copy_(bucket.buffer())
    dist.all_reduce(total)
    (done := torch.futures.Future()).set_result(total)
    return done
model = torch.nn.parallel.DistributedDataParallel(Model(torch.ones(4096) for _ in range(8)), bucket_cap_mb=0.01)
model.register_comm_hook(torch.empty(8 * 4096, dtype=torch.float16), fp16_compress_wrapper(blocking_sum))
wrong = 0
for step in range(20):
    model.zero_grad()
    model(torch.ones(())).backward()
    wrong += sum(bool((weight.grad != 2 * (number + 1)).any()) for number, weight in enumerate(model.module))
verdict(wrong, f"rank {dist.get_rank()}: {wrong} of 160 gradients are wrong")
dist.destroy_process_group()
J
local_ranks
conclude
