#!/bin/bash
# P1, P7: a healthy job fails. One callback does slow work of its own, such as an upload, and another waits for it. No
# rank waits for another meanwhile, and it runs with Gloo. The group is aborted after its timeout, whether or not the
# awaited callback waits for anything. The control's work is shorter than the timeout.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank, group = dist.get_rank(), dist.new_group(timeout=datetime.timedelta(seconds=4))
def begin(): return dist.all_reduce(torch.ones(1), group=group, async_op=True).get_future()
try:
    if rank == 1: hear("attached")
    upload = begin().then(lambda _: time.sleep(1 if CONTROL else 7))
    report = begin().then(lambda _: upload.wait())
    tell("attached")
    report.wait()
    dist.barrier(group)
    verdict(False, f"rank {rank} has finished")
except RuntimeError as error: verdict(True, f"rank {rank}: {str(error).splitlines()[0]}")
J
local_ranks
conclude
