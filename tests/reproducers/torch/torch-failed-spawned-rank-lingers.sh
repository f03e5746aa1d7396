#!/bin/bash
# P8: unfinished collectives get only 2 s after an exception. A rank of torch.multiprocessing.spawn raises while a sum
# with a callback waits for a busy peer. It stays for the group's whole timeout (30 minutes by default, 20 s here), so
# its parent does not hear of the error. Cause: spawn turns the exception into sys.exit(1), which sets no sys.last_value,
# and leave_after_success drains a group that needs Python without limit. The control attaches no callback.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, time, torch, torch.distributed as dist, torch.multiprocessing as mp
from check import *
def main(rank):
    dist.init_process_group(os.environ["BACKEND"], rank=rank, timeout=datetime.timedelta(seconds=20))
    if rank == 1: time.sleep(100)
    future = dist.all_reduce(torch.ones(1), async_op=True).get_future()
    if not CONTROL: future.then(lambda done: done.value()[0] / 2)
    tell("raised", time.monotonic())
    raise ValueError("a bug in the program")
if __name__ == "__main__":
    try: mp.spawn(main, nprocs=2)
    except mp.ProcessRaisedException:
        took = time.monotonic() - float(hear("raised", 0))
        verdict(took > 12, f"the parent heard of the exception after {took:.1f} s")
J
"$PY" job.py
conclude
