#!/bin/bash
# P11: a DDP hook keeps its PowerSGDState inside a state of its own, and calls powerSGD_hook with it. Its gradients must equal
# those of the plain hook, as they do in 0.4. CONTROL=1 passes the PowerSGDState itself both times.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import torch, torch.distributed as dist
from torch.distributed.algorithms.ddp_comm_hooks.powerSGD_hook import PowerSGDState, powerSGD_hook
from check import *
torch.set_num_threads(1)
dist.init_process_group("taketurns")
def gradients(is_wrapped, options):
    torch.manual_seed(dist.get_rank())
    layers = torch.nn.Sequential(*(torch.nn.Linear(96, 96) for _ in range(4)))
    model = torch.nn.parallel.DistributedDataParallel(layers, bucket_cap_mb=0.03)
    state = PowerSGDState(None, start_powerSGD_iter=2, **options)
    if is_wrapped: model.register_comm_hook({"inner": state}, lambda own, bucket: powerSGD_hook(own["inner"], bucket))
    else: model.register_comm_hook(state, powerSGD_hook)
    for step in range(6): model(torch.randn(8, 96)).square().sum().backward()
    return torch.cat([each.grad.flatten() for each in model.parameters()])
for options in ({}, {"warm_start": False}):
    try:
        difference = (gradients(False, options) - gradients(not CONTROL, options)).abs().max()
        verdict(difference != 0, f"{options}: the gradients differ by {difference}")
    except RuntimeError as error:
        verdict(True, f"{options}: {str(error).splitlines()[0]}")
J
local_ranks
conclude
