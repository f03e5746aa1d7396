#!/bin/bash
# A pipeline's stage posts an isend, drops the activation by `output.data = torch.empty(1)`, and computes on. It never writes to
# the memory that it sent, so the next stage should get that (P1, P3). Gloo has this fault too. The control keeps
# the old storage alive.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
size, wrong = 100_000, 0
for step in range(10):
    if dist.get_rank() == 0:
        output = torch.full((size,), float(step))
        work, kept = dist.isend(output, 1), output.data if CONTROL else None
        output.data = torch.empty(1)
        others = [torch.full((size,), -1.0) for _ in range(4)]
        work.wait()
    else:
        time.sleep(0.05)
        dist.recv(activation := torch.empty(size), 0)
        if (activation != step).any(): verdict(True, f"message {step} holds another tensor's values: {activation.unique().tolist()[:3]}"); wrong += 1
if dist.get_rank() == 1 and not wrong: verdict(False, "all messages were right")
dist.barrier()
J
local_ranks
conclude
