#!/bin/bash
# One of the program's streams hangs. Sums on the default stream have callbacks that launch no kernel. PyTorch gives some callback the
# hung stream of its pool, which the backend awaits, so the group fails at its timeout. CONTROL=1 lets no stream hang.
. "$(dirname "$0")/../lib/device.sh"
cat >job.py <<'J'
import os, time, late_device, torch, torch.distributed as dist
from datetime import timedelta
from check import *
knobs = late_device.add()
dist.init_process_group("taketurns")
group, data, log = dist.new_group(timeout=timedelta(seconds=10)), torch.ones(100).to("late"), []
with late_device.stream(late_device.Stream()):
    if not CONTROL and dist.get_rank() == 0: late_device.stall()
try:
    for step in range(12):
        work = dist.all_reduce(data, group=group, async_op=True)
        work.get_future().add_done_callback(lambda _: log.append(time.time()))
        work.wait()
    verdict(False, "12 sums have ended")
except Exception as error:
    verdict(True, f"sum {step}: {str(error)[:130]}")
knobs.is_stalled = 0
J
local_ranks
conclude
