#!/bin/bash
# After a change, the job builds its tensor-parallel model again on a new mesh, and compiles it. The backend's comparison of
# DTensor's specs reads an attribute that the compiler's stand-in for a mesh refuses. CONTROL=1 makes no change.
LIMIT=100
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import torch, torch.distributed as dist
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module
from taketurns_torch import elastic
from check import *
dist.init_process_group("taketurns")
def train():
    model = torch.nn.Sequential(torch.nn.Linear(8, 8), torch.nn.ReLU(), torch.nn.Linear(8, 8))
    parallelize_module(model, init_device_mesh("cpu", (2,)), {"0": ColwiseParallel(), "2": RowwiseParallel()})
    torch.compile(model, backend="aot_eager")(torch.ones(4, 8)).sum().backward()
train()
if not CONTROL:
    elastic.shrink()
try:
    train()
    verdict(False, "the second model has trained")
except RuntimeError as error:
    verdict(True, str(error).splitlines()[0])
dist.destroy_process_group()
J
local_ranks
conclude
