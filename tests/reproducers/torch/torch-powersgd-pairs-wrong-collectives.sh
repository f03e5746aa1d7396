#!/bin/bash
# DDP trains square layers with PyTorch's own PowerSGD hook, one layer to a bucket. The hook starts all_reduces from
# its futures' callbacks while backward() starts the next bucket's. Every rank should end each step with the same
# gradients, or raise. The control lets each bucket's collectives end before the next bucket begins.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
cat > job.py <<'J'
import datetime, os, torch, torch.distributed as dist
from torch.distributed.algorithms.ddp_comm_hooks.powerSGD_hook import PowerSGDState, powerSGD_hook
from check import *
dist.init_process_group(os.environ["BACKEND"], timeout=datetime.timedelta(seconds=10))
judge, rank, STEPS = dist.new_group(), dist.get_rank(), 50
layers = torch.nn.Sequential(*[torch.nn.Linear(512, 512) for _ in range(8)])
model = torch.nn.parallel.DistributedDataParallel(layers, bucket_cap_mb=1.001)
def one_at_a_time(state, bucket):
    (future := powerSGD_hook(state, bucket)).wait()
    return future
model.register_comm_hook(PowerSGDState(None, start_powerSGD_iter=2), one_at_a_time if CONTROL else powerSGD_hook)
torch.manual_seed(rank); differing = step = 0; ending = "no error"
try:
    for step in range(1, STEPS + 1):
        model.zero_grad(); model(torch.randn(16, 512)).square().mean().backward()
        own = torch.cat([parameter.grad.flatten() for parameter in layers.parameters()])
        other = own.clone(); dist.broadcast(other, 1, group=judge)
        differing += not torch.allclose(own, other, rtol=1e-3, atol=1e-7)
except RuntimeError as error: ending = f"then an error: {str(error)[:200]!r}"
if rank == 0: verdict(differing, f"the ranks' gradients differed after {differing} of {step} steps, with {ending}"); tell("over")
hear("over"); os._exit(0)
J
local_ranks
conclude
