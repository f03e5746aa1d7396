#!/bin/bash
# P1, P11: a DDP hook runs PowerSGD, and clips by the norm of all buckets, so it completes their futures at the last one. Once
# PowerSGD compresses, the backend waits for each bucket's future before it calls the next hook, and backward() hangs past the
# group's timeout. BACKEND=gloo trains. CONTROL=1 clips each bucket by itself.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, threading, torch, torch.distributed as dist
from torch.distributed.algorithms.ddp_comm_hooks.powerSGD_hook import PowerSGDState, powerSGD_hook
from check import *
dist.init_process_group(os.environ["BACKEND"])
group, unclipped = dist.new_group(timeout=datetime.timedelta(seconds=5)), []
def hook(state, bucket):
    unclipped.append((powerSGD_hook(state, bucket).wait(), clipped := torch.futures.Future()))
    if CONTROL or bucket.is_last():
        norm = torch.cat([gradients for gradients, _ in unclipped]).norm()
        for gradients, future in unclipped: future.set_result(gradients / norm)
        unclipped.clear()
    return clipped
network = torch.nn.Sequential(*(torch.nn.Linear(64, 64) for _ in range(4)))
model = torch.nn.parallel.DistributedDataParallel(network, process_group=group, bucket_cap_mb=0.01)
model.register_comm_hook(PowerSGDState(group, start_powerSGD_iter=2), hook)
(watchdog := threading.Timer(12, lambda: (verdict(True, f"step {step} hangs for 12 s"), os._exit(0)))).start()
for step in range(5): model(torch.ones(64)).sum().backward()
watchdog.cancel()
verdict(False, "5 steps")
dist.destroy_process_group()
J
local_ranks
conclude
