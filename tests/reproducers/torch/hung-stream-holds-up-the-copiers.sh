#!/bin/bash
# A program has made as many streams of high priority as PyTorch's pool holds, as FSDP does for each model that it wraps, and its last but two
# hangs on rank 0. That stream is also the backend's own. A sum on the default stream, in a group with a timeout of 3 s, then
# neither ends nor times out. CONTROL=1 takes streams of normal priority.
. "$(dirname "$0")/../lib/device.sh"
cat >job.py <<'J'
import datetime, os, threading, time, late_device, torch, torch.distributed as dist
from check import *
knobs = late_device.add()
dist.init_process_group("taketurns")
rank, group = dist.get_rank(), dist.new_group(timeout=datetime.timedelta(seconds=3))
dist.all_reduce(data := torch.ones(1000).to("late"))
streams = [late_device.Stream(priority=0 if CONTROL else -1) for _ in range(8)]
if rank == 0:
    with late_device.stream(streams[-3]):
        late_device.stall()
outcome = []
def add_up():
    try:
        dist.all_reduce(data, group=group)
        outcome.append("ended")
    except RuntimeError:
        outcome.append("failed")
(thread := threading.Thread(target=add_up, daemon=True)).start()
thread.join(15)
verdict(outcome != ["ended"], f"rank {rank}: the sum on a healthy stream has {outcome[0] if outcome else 'neither ended nor failed'} within 15 s")
os._exit(0)
J
local_ranks
conclude
