#!/bin/bash
# P1, P5: a job sets no signal handler. Rank 0 starts an async sum, validates with a DataLoader, and sends the score, for which
# rank 1 waits before it joins the sum. The loader's worker ends, and the backend holds PyTorch's own handler of SIGCHLD until
# the sum has stalled for 5 s, in every epoch. BACKEND=gloo does not stall. CONTROL=1 loads without a worker.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
loader, times = torch.utils.data.DataLoader(torch.ones(4), num_workers=0 if CONTROL else 1), []
for epoch in range(3):
    if dist.get_rank() == 1: dist.recv(torch.empty(1), 0)
    work, start = dist.all_reduce(torch.ones(1), async_op=True), time.monotonic()
    if dist.get_rank() == 0: dist.send(sum(loader), 1)
    times.append(time.monotonic() - start)
    work.wait()
if dist.get_rank() == 0: verdict(min(times) > 4, f"the fastest of 3 validations took {min(times):.2f} s")
dist.destroy_process_group()
J
local_ranks
conclude
