#!/bin/bash
# Rank 1 of three is killed. The survivors abort their process group, which their DDP model still refers to, form a new
# job of two, and call new_group. Both are alive, so that should succeed. The control destroys the old group instead.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
cat > job.py <<'J'
import datetime, os, signal, time, torch, torch.distributed as dist
from check import *
dist.init_process_group("taketurns")
rank, model = dist.get_rank(), torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(2, 2))
dist.barrier()
if rank == 1: time.sleep(0.2); os.kill(os.getpid(), signal.SIGKILL)
try: model(torch.ones(2)).sum().backward()
except RuntimeError: pass
dist.destroy_process_group() if CONTROL else dist.distributed_c10d._abort_process_group()
dist.init_process_group("taketurns", init_method="tcp://127.0.0.1:29501", rank=rank // 2, world_size=2)
if rank == 2: time.sleep(0.2)
try: dist.barrier(dist.new_group(timeout=datetime.timedelta(seconds=5))); outcome = None
except RuntimeError as error: outcome = str(error).splitlines()[0]
if rank == 0: verdict(outcome, f"new_group in the new job {'raised: ' + outcome if outcome else 'succeeded'}")
J
WORLD_SIZE=3 local_ranks 2> errors
conclude
