#!/bin/bash
# A layer's backward tries an inner autograd.grad, and catches its error. The backend takes that for the end of the outer
# backward(), and cancels the collectives of a DDP hook's callbacks, so the step fails on every rank. BACKEND=gloo runs it,
# and so did release 0.4. CONTROL=1 lets the inner call succeed.
. "$(dirname "$0")/../lib/jobs.sh"
cat > job.py <<'J'
import contextlib, os, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
side = dist.new_group()

class Probe(torch.autograd.Function):
    @staticmethod
    def forward(_, inputs): return inputs.clone()
    @staticmethod
    def backward(_, gradient):
        used, unused = torch.ones(1, requires_grad=True), torch.ones(1, requires_grad=True)
        with torch.enable_grad(), contextlib.suppress(RuntimeError):
            torch.autograd.grad(used.sum(), [used, unused], allow_unused=bool(CONTROL))
        return gradient

class Network(torch.nn.Sequential):
    def forward(self, inputs): return self[1](Probe.apply(self[0](inputs)))

def hook(_, bucket):
    def count(summed):
        dist.all_reduce(ranks := torch.ones(1), group=side)
        return summed.value()[0] / ranks
    return dist.all_reduce(bucket.buffer(), async_op=True).get_future().then(count)

model = torch.nn.parallel.DistributedDataParallel(Network(*(torch.nn.Linear(64, 64) for _ in "ab")), bucket_cap_mb=0.01)
model.register_comm_hook(None, hook)
try:
    for _ in range(4): model(torch.ones(64)).sum().backward()
    verdict(False, "all steps succeeded")
except RuntimeError as error:
    verdict(True, str(error).splitlines()[0])
J
local_ranks
conclude
