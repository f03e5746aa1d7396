#!/bin/bash
# P3, P11: every rank attaches the same callback, which sums a sparse tensor, and waits for it. On a rank whose gather of the
# shapes is done at once, the sum's last operation loses its label, and the group fails. CONTROL=1 sums a dense tensor.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
def add_up(_):
    if dist.get_rank() == step % 2: time.sleep(0.0005)
    dist.all_reduce(torch.ones(2) if CONTROL else torch.ones(2).to_sparse())
try:
    for step in range(8000): dist.all_reduce(torch.ones(1), async_op=True).get_future().then(add_up).wait()
    verdict(False, "8000 steps")
except RuntimeError as error:
    verdict(True, f"step {step}: {str(error).splitlines()[0]}")
J
local_ranks
conclude
