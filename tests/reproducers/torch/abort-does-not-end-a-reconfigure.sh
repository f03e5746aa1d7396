#!/bin/bash
# A replica reconfigures its group with a timeout of 20 s, and the other one never comes. After a second, another thread aborts the
# group, which is the guide's way to end a wait. The wait goes on until the timeout. CONTROL=1 aborts the wait for a sum instead.
. "$(dirname "$0")/../lib/next.sh"
export TORCH_CPP_LOG_LEVEL=FATAL
cat >job.py <<'J'
import datetime, threading, time, taketurns_torch, torch, torch.distributed as dist
from check import *
dist.init_process_group("gloo")
group = taketurns_torch.process_group(datetime.timedelta(seconds=20))
dist.all_gather_object(handles := [None, None], group.get_reconfigure_handle())
dist._reconfigure(1, handles, group=group).wait()
dist.barrier()
if dist.get_rank() == 0:
    threading.Timer(1, group.abort).start()
    began = time.monotonic()
    try:
        (group.allreduce([torch.ones(1)]) if CONTROL else dist._reconfigure(2, handles, group=group)).wait()
    except RuntimeError:
        took = time.monotonic() - began - 1
        verdict(took > 5, f"the wait ended {took:.1f} s after the abort")
dist.barrier()
J
local_ranks
conclude
