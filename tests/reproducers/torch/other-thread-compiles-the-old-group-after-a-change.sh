#!/bin/bash
# After a change, "code from torch.compile recompiles by itself". The backend changes cache_key_tag for that, but PyTorch
# keeps this setting for each thread. So a thread that is started later, as for an evaluation, gets the code that names the old
# group from the cache on disk, and raises. CONTROL=1 calls the function from the main thread.
export LIMIT=170
. "$(dirname "$0")/../lib/jobs.sh"
export TORCHINDUCTOR_CACHE_DIR=$WORK/inductor TORCHINDUCTOR_COMPILE_THREADS=1
cat > job.py <<'J'
import concurrent.futures, datetime, torch, torch.distributed as dist
from torch.distributed.tensor import DTensor, Partial, init_device_mesh
from taketurns_torch import elastic
from check import *

@torch.compile
def total_of(part): return part.full_tensor()

def build_and_sum(): return total_of(DTensor.from_local(torch.ones(1), init_device_mesh("cpu", (2,)), [Partial()])).item()

dist.init_process_group("taketurns", timeout=datetime.timedelta(seconds=150))
assert build_and_sum() == 2
elastic.shrink()  # It keeps the size, as a replacement does.
try: total = build_and_sum() if CONTROL else concurrent.futures.ThreadPoolExecutor().submit(build_and_sum).result()
except RuntimeError as error: total = str(error).splitlines()[0]
verdict(total != 2, f"rank {dist.get_rank()} expected 2.0, and got {total}")
J
local_ranks
conclude
