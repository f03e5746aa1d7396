#!/bin/bash
# A group from process_group() is said to outlast the default group. After destroy_process_group() of that one, PyTorch's C++
# registry has dropped it, so functional collectives, DTensor and compiled code fail in it. CONTROL=1 leaves the default group alone.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import torch, torch.distributed as dist, torch.distributed._functional_collectives as functional, taketurns_torch
from datetime import timedelta
from check import *
dist.init_process_group("taketurns")
store = dist.TCPStore("127.0.0.1", 27100, 2, dist.get_rank() == 0)
outer = taketurns_torch.process_group(timedelta(seconds=20), store=store, rank=dist.get_rank(), size=2)
if not CONTROL: dist.destroy_process_group()
dist.all_reduce(torch.ones(1), group=outer)
try: verdict(functional.all_reduce(torch.ones(1), "sum", outer).item() != 2, "the functional sum has ended")
except RuntimeError as error: verdict(True, str(error)[:120])
dist.barrier(outer)
J
local_ranks
conclude
