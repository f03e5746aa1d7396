#!/bin/bash
# P11: in a DDP hook "the backend keeps the second rule for you". backward() raises at the same place on every rank, and the
# program sums a flag to agree on what to do. The callbacks that the exception has released race with that sum, and the group
# fails with "the ranks differ". CONTROL=1 raises after backward().
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, time, torch, torch.distributed as dist
from torch.distributed.algorithms.ddp_comm_hooks import powerSGD_hook as power
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank = dist.get_rank()
def check(_):
    if step == 4:
        raise MemoryError
try:
    for attempt in range(5):
        layers = torch.nn.Sequential(*(torch.nn.Linear(96, 96) for _ in range(6)))
        model = torch.nn.parallel.DistributedDataParallel(layers, bucket_cap_mb=0.03)
        model.register_comm_hook(power.PowerSGDState(None, start_powerSGD_iter=2), power.powerSGD_hook)
        if not CONTROL:
            layers[0].weight.register_hook(check)
        try:
            for step in range(5):
                model(torch.ones(96)).sum().backward()
                check(None)
        except MemoryError:
            time.sleep(0.05 if rank == 0 else 0)  # It writes a report.
        dist.all_reduce(failures := torch.ones(1))
        assert failures == 2
    verdict(False, f"rank {rank} has finished")
except RuntimeError as error:
    verdict(True, f"rank {rank}, attempt {attempt}: {str(error)[:300]}")
dist.destroy_process_group()
J
local_ranks
conclude
