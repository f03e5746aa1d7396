#!/bin/bash
# Under TORCH_GLOO_LAZY_INIT=1, a job has Gloo groups that it has not used yet, and a thread pool. A rank dies, and the others
# shrink. Disconnecting such a group first connects it, which often aborts a survivor inside Gloo. CONTROL=1 has no pool.
. "$(dirname "$0")/../lib/jobs.sh"
export WORLD_SIZE=3 TORCH_GLOO_LAZY_INIT=1
cat >job.py <<'J'
import concurrent.futures, os, time, torch, torch.distributed as dist
from taketurns_torch import elastic
from check import *
dist.init_process_group("taketurns")
sides = [dist.new_group(backend="gloo") for _ in range(8)]
if not CONTROL:
    (pool := concurrent.futures.ThreadPoolExecutor(1)).submit(int).result()
dist.barrier()
if dist.get_rank() == 2:
    time.sleep(0.2)
    os._exit(0)
try:
    dist.barrier()
except RuntimeError:
    tell("shrinking")
    elastic.shrink()
dist.barrier()
dist.destroy_process_group()
J
for attempt in 1 2 3; do
  RANK=2 "$PY" job.py &
  RANK=1 timeout 18 "$PY" job.py & second=$!
  RANK=0 timeout 18 "$PY" job.py; first=$?
  wait $second; second=$?
  [ -e /run/note-shrinking ] || exit 2
  ((first != 124 && second != 124)) || exit 3
  ((first || second)) && echo "bad in attempt $attempt, the survivors ended with $first and $second" >verdicts && conclude
done
echo "good the survivors went on three times" >verdicts
conclude
