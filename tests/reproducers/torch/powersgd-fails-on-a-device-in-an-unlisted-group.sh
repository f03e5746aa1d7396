#!/bin/bash
# Two ranks train on a device with DDP and PowerSGD, in a group from `taketurns_torch.process_group`. The first step that
# compresses fails with "the ranks differ". CONTROL=1 trains on the CPU.
. "$(dirname "$0")/../lib/device.sh"
cat >job.py <<'J'
import datetime, late_device, powersgd, taketurns_torch, torch.distributed as dist
from check import *
late_device.add()
dist.init_process_group("gloo")
store = dist.PrefixStore("between sites", dist.distributed_c10d._get_default_store())
group = taketurns_torch.process_group(datetime.timedelta(seconds=15), store=store, rank=dist.get_rank(), size=2)
powersgd.train("cpu" if CONTROL else "late", group, group)
J
local_ranks
conclude
