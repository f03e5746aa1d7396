#!/bin/bash
# M5: after a change, "code from torch.compile recompiles by itself". A job compiles a function of a DTensor with the default
# compiler. It loses a rank, takes in a replacement, and makes its mesh anew. PyTorch's cache on disk then hands back the code that
# names the old group, and every rank raises. CONTROL=1 turns that cache off.
export LIMIT=170
. "$(dirname "$0")/../lib/jobs.sh"
export WORLD_SIZE=3 TORCHINDUCTOR_CACHE_DIR=$WORK/inductor TORCHINDUCTOR_COMPILE_THREADS=1
[ -z "$CONTROL" ] || export TORCHINDUCTOR_AUTOGRAD_CACHE=0
cat > job.py <<'J'
import contextlib, datetime, os, torch, torch.distributed as dist
from torch.distributed.tensor import DTensor, Partial, init_device_mesh
from taketurns_torch import elastic
from check import *
LIMIT = datetime.timedelta(seconds=150)

@torch.compile
def total_of(part): return part.full_tensor()

def build_and_sum(): return total_of(DTensor.from_local(torch.ones(1), init_device_mesh("cpu", (3,)), [Partial()])).item()

if os.environ["RANK"] == "new":
    elastic.join(hear("address", 150).decode(), LIMIT, store=dist.TCPStore("127.0.0.1", 29500))
else:
    dist.init_process_group("taketurns", timeout=LIMIT)
    assert build_and_sum() == 3
    dist.barrier()
    if dist.get_rank() == 2: os._exit(1)
    with contextlib.suppress(RuntimeError): dist.barrier()
    elastic.shrink()
    tell("address", elastic.address())
    elastic.grow()
try: total = build_and_sum()
except RuntimeError as error: total = str(error).splitlines()[0]
verdict(total != 3, f"rank {dist.get_rank()} expected 3.0 from the new mesh, and got {total}")
dist.barrier()
J
RANK=new "$PY" job.py &
local_ranks
conclude
