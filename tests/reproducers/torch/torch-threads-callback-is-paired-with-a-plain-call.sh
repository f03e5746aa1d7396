#!/bin/bash
# B2, P1: callbacks' collectives are paired in the order of attachment. On each of two ranks a background thread attaches
# the same one callback, a sum, while the main thread makes plain sums. Rank 1's thread is 0.3 s later. Sums are wrong,
# with no error. In the control the main threads wait for the others first.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, threading, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"], timeout=datetime.timedelta(seconds=10))
rank, metric, steps = dist.get_rank(), torch.tensor([1]), set()
def report():
    time.sleep(0.5 + 0.3 * rank)
    ready = torch.futures.Future()
    summed = ready.then(lambda _: dist.all_reduce(metric))
    ready.set_result(None)
    summed.wait()
(thread := threading.Thread(target=report)).start()
if CONTROL: thread.join()
try:
    for step in range(30):
        dist.all_reduce(x := torch.tensor([100]))
        steps.add(x.item())
        time.sleep(0.05)
    thread.join()
    verdict(metric.item() != 2 or steps != {200}, f"rank {rank}: 1 + 1 = {metric.item()}, 100 + 100 = {sorted(steps)}")
except RuntimeError as error:
    verdict(False, f"rank {rank} raised: {str(error).splitlines()[0]}")
J
local_ranks
conclude
