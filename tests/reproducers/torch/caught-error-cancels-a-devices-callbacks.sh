#!/bin/bash
# A layer's backward on a device tries an inner autograd.grad, and catches its error. The backend takes that for the end of the outer
# backward(), and cancels the collectives of a DDP hook's callbacks, so the step fails on every rank. CONTROL=1 trains on the CPU.
. "$(dirname "$0")/../lib/device.sh"
cat >job.py <<'J'
import contextlib, late_device, os, torch, torch.distributed as dist
from check import *
late_device.add()
dist.init_process_group("taketurns")
device = "cpu" if CONTROL else "late"
class Probe(torch.autograd.Function):
    @staticmethod
    def forward(_, inputs): return inputs.clone()
    @staticmethod
    def backward(_, gradient):
        used, unused = (torch.ones(1, device=device, requires_grad=True) for _ in range(2))
        with torch.enable_grad(), contextlib.suppress(RuntimeError):
            torch.autograd.grad(used.sum(), [used, unused])
        return gradient
class Network(torch.nn.Sequential):
    def forward(self, inputs): return self[1](Probe.apply(self[0](inputs)))
def hook(_, bucket):
    def count(summed):
        dist.all_reduce(ranks := torch.ones(1, device=device))
        return summed.value()[0] / ranks
    return dist.all_reduce(bucket.buffer(), async_op=True).get_future().then(count)
model = torch.nn.parallel.DistributedDataParallel(Network(*(torch.nn.Linear(64, 64) for _ in "ab")).to(device), bucket_cap_mb=0.01)
model.register_comm_hook(None, hook)
try:
    for step in range(4): model(torch.ones(64).to(device)).sum().backward()
    verdict(False, f"rank {dist.get_rank()}: all steps succeeded")
except RuntimeError as error:
    verdict(True, f"rank {dist.get_rank()} failed in step {step}: {str(error).splitlines()[0]}")
os._exit(0)
J
local_ranks
conclude
