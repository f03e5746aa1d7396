#!/bin/bash
# A worker thread computes with DTensors. The job loses rank 0 and takes in a replacement, and the worker makes its mesh and
# tensors anew, as the guide says. But PyTorch's native cache of meshes belongs to each thread, and the change clears only its
# caller's. So results get the old mesh: a rank takes another's shard with no error, and a sum fails. CONTROL=1 uses no thread.
. "$(dirname "$0")/../lib/jobs.sh"
export WORLD_SIZE=3
cat > job.py <<'J'
import concurrent.futures, contextlib, datetime, os, torch, torch.distributed as dist
from torch.distributed.tensor import DTensor, Replicate, Shard, init_device_mesh
from taketurns_torch import elastic
from check import *
LIMIT = datetime.timedelta(seconds=20)
worker = concurrent.futures.ThreadPoolExecutor(1)

def own_shard():
    whole = DTensor.from_local(torch.arange(3.0), init_device_mesh("cpu", (3,)), [Replicate()])
    return (whole * 10).redistribute(placements=[Shard(0)]).to_local().item()

def evaluate(): return own_shard() if CONTROL else worker.submit(own_shard).result()

if os.environ["RANK"] == "new":
    elastic.join(hear("address").decode(), LIMIT)
else:
    dist.init_process_group("taketurns", timeout=LIMIT)
    assert evaluate() == 10 * dist.get_rank()
    dist.barrier()
    if dist.get_rank() == 0: os._exit(1)
    with contextlib.suppress(RuntimeError): dist.barrier()
    elastic.shrink()
    tell("address", elastic.address())
    elastic.grow()
rank, shard = dist.get_rank(), evaluate()
verdict(shard != 10 * rank, f"rank {rank} expected the shard {10.0 * rank}, and got {shard}")
dist.barrier()
J
RANK=new "$PY" job.py &
local_ranks
conclude
