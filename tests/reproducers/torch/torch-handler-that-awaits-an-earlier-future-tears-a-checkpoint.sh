#!/bin/bash
# P8: a signal handler may save a checkpoint. The program waits for an asynchronous sum of its weights. Before it saves
# them, the handler waits for the earlier sum of the loss, whose future the program has taken. The weights must not
# change under the handler. The other rank comes once half is saved, or after 7 s. In the control nobody takes that
# future.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import contextlib, os, signal, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
weights = torch.ones(1_000_000)
def checkpoint(*_):
    loss.wait()
    saved = [weights[:500_000].clone()]
    tell("half saved")
    time.sleep(2)
    saved.append(weights[500_000:].clone())
    values = torch.cat(saved).unique().tolist()
    verdict(len(values) > 1, f"the checkpoint of a tensor whose elements are all alike holds {values}")
dist.barrier()
if dist.get_rank() == 1: time.sleep(2)
loss = dist.all_reduce(torch.ones(1), async_op=True)
if not CONTROL: loss = loss.get_future()
if dist.get_rank() == 0:
    signal.signal(signal.SIGALRM, checkpoint)
    signal.setitimer(signal.ITIMER_REAL, 0.3)
else:
    with contextlib.suppress(TimeoutError): hear("half saved", 7)
dist.all_reduce(weights, async_op=True).wait()
dist.destroy_process_group()
J
local_ranks
conclude
