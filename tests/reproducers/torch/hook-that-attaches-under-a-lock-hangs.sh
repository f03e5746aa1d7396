#!/bin/bash
# P1: a DDP hook and its callback guard their counters with one re-entrant lock. If the sum happens to be done when the hook calls
# then(), that waits for the hooks' thread, which waits for the lock. No timeout ends it. BACKEND=gloo is right.
# CONTROL=1 attaches outside the lock.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, threading, time, torch, torch.distributed as dist
from datetime import timedelta
from check import *
dist.init_process_group(os.environ["BACKEND"], timeout=timedelta(seconds=30))
lock, in_flight, step = threading.RLock(), {}, 0
def hook(_, bucket):
    index = bucket.index()
    def average(done):
        with lock:
            del in_flight[index]
        return done.value()[0] / 2
    with lock:
        in_flight[index] = future = dist.all_reduce(bucket.buffer(), async_op=True).get_future()
        print(step, index, file=log, flush=True)
        if not CONTROL:
            return future.then(average)
    return future.then(average)
def watch():
    last = None
    while last != step:
        last = step
        time.sleep(8)
    verdict(True, f"rank {dist.get_rank()} hangs in step {step}")
    os._exit(1)
log = open(os.devnull, "w")
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(8, 8))
model.register_comm_hook(None, hook)
threading.Thread(target=watch, daemon=True).start()
for step in range(2000):
    model(torch.ones(8)).sum().backward()
verdict(False, f"rank {dist.get_rank()} has finished")
dist.destroy_process_group()
J
local_ranks
conclude
