#!/bin/bash
# A job of three ranks has a subgroup and uses DTensors. It loses a rank, takes in a replacement, and makes its subgroup,
# its mesh and its tensors anew. A sum over the new mesh then runs over the subgroup, with no error: PyTorch's cache of
# equal meshes still names the default group "0", and after a change that name goes to the first new subgroup.
# In the control, the job uses no DTensor before the change.
. "$(dirname "$0")/../lib/jobs.sh"
export WORLD_SIZE=3
cat > job.py <<'J'
import contextlib, datetime, os, torch, torch.distributed as dist
from torch.distributed.tensor import DTensor, Partial, init_device_mesh
from taketurns_torch import elastic
from check import *
LIMIT = datetime.timedelta(seconds=20)

def build_and_sum():
    dist.new_group([0, 1])
    part = DTensor.from_local(torch.tensor([10.0 ** dist.get_rank()]), init_device_mesh("cpu", (3,)), [Partial()])
    return (part * 2).full_tensor().item()

if os.environ["RANK"] == "new":
    elastic.join(hear("address").decode(), LIMIT, store=dist.TCPStore("127.0.0.1", 29500))
    with contextlib.suppress(RuntimeError): build_and_sum()
    os._exit(0)
dist.init_process_group("taketurns", timeout=LIMIT)
assert CONTROL or build_and_sum() == 222
dist.barrier()
if dist.get_rank() == 2: os._exit(1)
with contextlib.suppress(RuntimeError): dist.barrier()
elastic.shrink()
tell("address", elastic.address())
elastic.grow()
try: total = build_and_sum()
except RuntimeError as error: total = str(error).splitlines()[0]
verdict(total != 222, f"rank {dist.get_rank()} expected 222.0 from the new mesh, and got {total}")
tell(f"over{dist.get_rank()}"); hear("over1"); os._exit(0)
J
RANK=new "$PY" job.py &
local_ranks
conclude
