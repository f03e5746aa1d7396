#!/bin/bash
# P8, C11: "The call's tensors stay as they are while [a handler] runs, so it may save a checkpoint." Before it saves, the
# handler makes sure that the last step's asynchronous sum has ended, which it did long ago. The tensor of the blocking
# sum that the signal interrupted then changes under the handler.
# In the control the handler does not look at the old work.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, signal, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
weights = torch.ones(1_000_000)
last_loss = dist.all_reduce(torch.ones(1), async_op=True)
last_loss.wait()
def checkpoint(*_):
    if not CONTROL: assert last_loss.is_completed()
    saved = [weights[:500_000].clone()]
    time.sleep(2)
    saved.append(weights[500_000:].clone())
    values = torch.cat(saved).unique().tolist()
    verdict(len(values) > 1, f"the checkpoint of a tensor whose elements are all alike holds {values}")
if dist.get_rank() == 0:
    signal.signal(signal.SIGALRM, checkpoint)
    signal.setitimer(signal.ITIMER_REAL, 0.3)
else:
    time.sleep(1)
dist.all_reduce(weights)
dist.destroy_process_group()
J
local_ranks
conclude
