#!/bin/bash
# A tensor from NumPy is given other data during its collective, which has a future. The array's finalizer returns it to a pool under
# a reentrant lock, which the program holds while it waits. The wait never ends, even after the group's timeout.
# Cause: Task::write_back() frees the storage on a Completer, before that completes the future. So a finalizer that waits for the call,
# or makes a barrier, hangs too. In the control the call has no future.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, threading, time, weakref, numpy, torch, torch.distributed as dist
from check import *
dist.init_process_group("taketurns")
group, lock = dist.new_group(timeout=datetime.timedelta(seconds=4)), threading.RLock()
def give_back():
    with lock: pass
def end(is_bad):
    verdict(is_bad, f"rank {dist.get_rank()} {'still waits after 10 s' if is_bad else 'has its result'}")
    os._exit(0)
if dist.get_rank() == 1:
    hear("replaced")
    dist.all_reduce(torch.ones(1000), group=group)
    hear("ended")
    os._exit(0)
tensor = torch.from_numpy(array := numpy.ones(1000, "f"))
weakref.finalize(array, give_back)
del array
threading.Timer(10, lambda: (tell("ended"), end(True))).start()
with lock:
    work = dist.all_reduce(tensor, group=group, async_op=True)
    if not CONTROL: work.get_future()
    tensor.data = torch.empty(0)
    tell("replaced")
    time.sleep(0.5)
    work.wait()
tell("ended")
end(False)
J
local_ranks
conclude
