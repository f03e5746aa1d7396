#!/bin/bash
# pytorch.md#failures: "let torchrun --max-restarts restart the job". A rank is killed once, while the others are in new_group.
# They leave "gave up" in torchrun's store, which outlives them. In the next attempt, a rank that is over 1 s ahead of rank 0 reads
# that note, and fails for the death in the last one. BACKEND=gloo SUBGROUP=gloo compares. CONTROL=1 kills the rank after new_group.
LIMIT=150
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, signal, time, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank, is_first = dist.get_rank(), os.environ["TORCHELASTIC_RESTART_COUNT"] == "0"
def die():
    if is_first and rank == 1:
        time.sleep(1)
        os.kill(os.getpid(), signal.SIGKILL)
if not CONTROL:
    die()
if rank == 0 and not is_first:
    time.sleep(3)  # It reads the checkpoint.
try:
    dist.barrier(dist.new_group([0, 1], backend=os.environ.get("SUBGROUP")))
except RuntimeError as error:
    verdict(not is_first, f"rank {rank} in attempt {2 - is_first}: {error}")
    raise SystemExit(1)
die()
dist.barrier()
verdict(False, f"rank {rank} has finished")
dist.destroy_process_group()
J
"$PY" -m torch.distributed.run --nproc-per-node 2 --max-restarts 1 --monitor-interval "${INTERVAL:-3}" job.py >log 2>&1
conclude
