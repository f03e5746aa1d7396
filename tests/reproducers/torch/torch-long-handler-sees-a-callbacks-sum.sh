#!/bin/bash
# P8, C11: "The call's tensors stay as they are while [a handler] runs, so it may save a checkpoint." Rank 0 waits in a
# blocking sum, after one in a future's callback that slow rank 1 has yet to reach. A handler saves a checkpoint, which takes
# 7 s, and the tensor of the blocking sum changes under it.
# In the control the checkpoint takes 3 s.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, signal, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
weights, loss, count = torch.ones(1_000_000), torch.ones(1), torch.ones(1)
def checkpoint(*_):
    saved = [weights[:500_000].clone()]
    time.sleep(3 if CONTROL else 7)
    saved.append(weights[500_000:].clone())
    values = torch.cat(saved).unique().tolist()
    verdict(len(values) > 1, f"the checkpoint of a tensor whose elements are all alike holds {values}")
first = dist.all_reduce(loss, async_op=True)
if dist.get_rank() == 1:
    time.sleep(1.5)
first.get_future().then(lambda _: dist.all_reduce(count, async_op=True)).wait()
if dist.get_rank() == 0:
    signal.signal(signal.SIGALRM, checkpoint)
    signal.setitimer(signal.ITIMER_REAL, 0.3)
dist.all_reduce(weights)
dist.destroy_process_group()
J
local_ranks
conclude
