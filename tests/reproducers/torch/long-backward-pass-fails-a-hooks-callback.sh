#!/bin/bash
# Two equal ranks train with PyTorch's own PowerSGD hook. A backward pass computes for 8 s after its first bucket, and the group's timeout
# is 5 s. No rank ever waits for the other, yet that step fails. CONTROL=1 computes for 2 s.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, time, torch, torch.distributed as dist
from torch.distributed.algorithms.ddp_comm_hooks import powerSGD_hook as power
from check import *
import torch._dynamo
dist.init_process_group(os.environ["BACKEND"], timeout=datetime.timedelta(seconds=30))
model = torch.nn.parallel.DistributedDataParallel(network := torch.nn.Sequential(*(torch.nn.Linear(64, 64, bias=False) for _ in "ab")),
                                                  bucket_cap_mb=0.01, process_group=(group := dist.new_group(timeout=datetime.timedelta(seconds=5))))
model.register_comm_hook(power.PowerSGDState(group, start_powerSGD_iter=2), power.powerSGD_hook)
network[0].weight.register_hook(lambda _: time.sleep((2 if CONTROL else 8) * (step == 3)))  # It stands for slow layers, or for their compiling.
try:
    for step in range(5):
        model(torch.ones(64)).sum().backward()
    verdict(False, f"rank {dist.get_rank()}: all steps succeeded")
except RuntimeError as error:
    verdict(True, f"rank {dist.get_rank()} failed in step {step}: {str(error).splitlines()[0]}")
os._exit(0)
J
local_ranks
conclude
