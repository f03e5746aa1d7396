#!/bin/bash
# A program registers an exit handler before init_process_group, and the handler gathers and saves the final results.
# With Gloo (BACKEND=gloo) they are saved. The control registers the handler after init_process_group.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
cat > job.py <<'J'
import atexit, os, torch, torch.distributed as dist
from check import *
def save():
    total = torch.ones(1)
    dist.all_reduce(total)
    tell(f"saved{dist.get_rank()}", total.item())
    dist.destroy_process_group()
if not CONTROL: atexit.register(save)
dist.init_process_group(os.environ["BACKEND"])
if CONTROL: atexit.register(save)
dist.barrier(); tell(f"ran{dist.get_rank()}")
J
local_ranks 2> errors; status=$?
[ -e note-ran0 ] && [ -e note-ran1 ] || exit 2
grep -m1 Error errors
saved=$(cat note-saved? 2> /dev/null | grep -o 2.0 | wc -l)
echo "$([ "$saved" = 2 ] && echo good || echo bad) $saved of 2 ranks saved their results, and the exit status was $status" > verdicts
conclude
