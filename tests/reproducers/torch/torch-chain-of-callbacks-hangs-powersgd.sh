#!/bin/bash
# P1: hooks and futures work as with Gloo. A heartbeat on a side group starts each sum in the callback of the last.
# DDP with PowerSGD on the default group then hangs for ever, past its timeout; the last release trains.
# Cause: a callback that is attached inside another takes that other's place in the thread's line, so the chain is always
# ahead of the hook's callbacks, and each of its ends resets their wait (Turn::wait). The control has no heartbeat.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, threading, time, torch, torch.distributed as dist
from torch.distributed.algorithms.ddp_comm_hooks import powerSGD_hook as power
from check import *
dist.init_process_group(os.environ["BACKEND"], timeout=datetime.timedelta(seconds=10))
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(64, 64))
model.register_comm_hook(power.PowerSGDState(None, start_powerSGD_iter=2), power.powerSGD_hook)
side = dist.new_group()
def beat(_):
    time.sleep(0.1)
    dist.all_reduce(torch.ones(1_000_000), group=side, async_op=True).get_future().add_done_callback(beat)
def end(is_bad, text):
    verdict(is_bad, text)
    time.sleep(1)
    os._exit(0)
if not CONTROL:
    (start := torch.futures.Future()).add_done_callback(beat)
    start.set_result(None)
threading.Timer(15, lambda: end(True, f"step {step} hangs")).start()
for step in range(10):
    model(torch.randn(4, 64)).sum().backward()
end(False, "ten steps were trained")
J
local_ranks
conclude
