#!/bin/bash
# A future's callback saves the last result, which takes 4 s. The script calls work.wait() and destroy_process_group, and
# ends. With Gloo (BACKEND=gloo) the result is saved and the exit status is 0. The control's callback takes 1 s.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
ulimit -c 0
cat > job.py <<'J'
import os, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
def save(done):
    tell("saving")
    for _ in range(10 if CONTROL else 40): time.sleep(0.1)
    tell("saved")
if dist.get_rank() == 1: hear("attached")
work = dist.all_reduce(torch.ones(1), async_op=True)
if dist.get_rank() == 0: work.get_future().then(save); tell("attached"); hear("saving")
work.wait()
dist.destroy_process_group()
J
RANK=1 "$PY" job.py & { RANK=0 "$PY" job.py; } 2> errors; status=$?
wait; [ -e note-saving ] || exit 2
head -1 errors | cut -c1-120
if [ -e note-saved ] && [ $status = 0 ]; then echo "good the result was saved"
else echo "bad the result was $([ -e note-saved ] || echo 'not ')saved, and the exit status was $status"; fi > verdicts
conclude
