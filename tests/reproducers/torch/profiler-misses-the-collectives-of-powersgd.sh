#!/bin/bash
# P1: the profiler works as with Gloo, and "shows each call under its own name". Once PowerSGD compresses, its hook runs on a thread
# that lacks the caller's thread-local state, and a profile shows no collective at all. BACKEND=gloo shows them.
# CONTROL=1 profiles a step before the compression.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, torch, torch.distributed as dist
from torch.distributed.algorithms.ddp_comm_hooks.powerSGD_hook import PowerSGDState, powerSGD_hook
from check import *
dist.init_process_group(backend := os.environ["BACKEND"])
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(64, 64))
model.register_comm_hook(PowerSGDState(None, start_powerSGD_iter=9 if CONTROL else 2), powerSGD_hook)
for step in range(3): model(torch.ones(64)).sum().backward()
with torch.profiler.profile() as profile: model(torch.ones(64)).sum().backward()
count = sum(event.name == f"{backend}:all_reduce" for event in profile.events())
verdict(count == 0, f"the profile of a step has {count} sums")
dist.destroy_process_group()
J
local_ranks
conclude
