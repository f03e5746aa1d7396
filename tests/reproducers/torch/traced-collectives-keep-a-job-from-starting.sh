#!/bin/bash
# A program wraps PyTorch's all_reduce to trace it, before init_process_group. The backend takes each function in that
# wrapper's closure for a collective, and raises "'group' is not in list". BACKEND=gloo runs it, and so did release 0.4.
# CONTROL=1 wraps it after init_process_group.
. "$(dirname "$0")/../lib/jobs.sh"
cat > job.py <<'J'
import functools, os, torch, torch.distributed as dist
from torch.distributed import distributed_c10d as c10d
from check import *

def traced(collective, note):
    @functools.wraps(collective)
    def call(*arguments, **options):
        note(collective.__name__)
        return collective(*arguments, **options)
    return call

try:
    if CONTROL: dist.init_process_group(os.environ["BACKEND"])
    dist.all_reduce = c10d.all_reduce = traced(c10d.all_reduce, lambda name: None)
    if not CONTROL: dist.init_process_group(os.environ["BACKEND"])
    dist.all_reduce(total := torch.ones(1))
    verdict(total.item() != 2, f"the sum is {total.item()}")
except ValueError as error:
    verdict(True, f"the job raised ValueError: {error}")
J
local_ranks
conclude
