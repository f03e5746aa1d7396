#!/bin/bash
# P1: once Lightning is imported, the backend replaces dist.get_backend by a function that looks at its caller's frame. PyTorch
# cannot trace that, so compiled code that asks for the backend raises, or without fullgraph is cut in two.
# BACKEND=gloo works. CONTROL=1 does not import Lightning.
. "$(dirname "$0")/../lib/jobs.sh"
export WORLD_SIZE=1
cat >job.py <<'J'
import os, torch, torch.distributed as dist
from check import *
if not CONTROL: import lightning
dist.init_process_group(os.environ["BACKEND"])
@torch.compile(backend="aot_eager", fullgraph=True)
def total(value):
    dist.all_reduce(value := value.to("cuda" if dist.get_backend() == "nccl" else "cpu", copy=True))
    return value
try: verdict(False, f"the sum is {total(torch.ones(1)).item()}")
except Exception as error: verdict(True, f"{type(error).__name__}: {str(error).splitlines()[0]}")
dist.destroy_process_group()
J
local_ranks
conclude
