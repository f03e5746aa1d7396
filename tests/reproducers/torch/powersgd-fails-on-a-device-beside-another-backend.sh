#!/bin/bash
# Two sites of one rank each train on a device. DDP's own group is the site's, and has another backend, as it would have NCCL. PyTorch's
# "fake" backend stands in for that. PowerSGD sums between the sites, in a group of Taketurns. The first step that compresses
# fails with "the ranks differ". CONTROL=1 trains on the CPU.
. "$(dirname "$0")/../lib/device.sh"
cat >job.py <<'J'
import datetime, late_device, powersgd, torch.distributed as dist, torch.testing._internal.distributed.fake_pg
from check import *
late_device.add()
dist.init_process_group("gloo")
own_site = [dist.new_group([rank], backend="cpu:fake,late:fake") for rank in range(2)][dist.get_rank()]
between_sites = dist.new_group(backend="taketurns", timeout=datetime.timedelta(seconds=15))
powersgd.train("cpu" if CONTROL else "late", own_site, between_sites)
J
local_ranks
conclude
