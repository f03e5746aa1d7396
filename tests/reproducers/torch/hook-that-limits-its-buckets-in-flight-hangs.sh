#!/bin/bash
# P1, P11: on every rank, a DDP hook waits for the last bucket's callback, which communicates in a group of its own. It waits
# through a semaphore, or with HOW=done by polling the future. Only wait() lets such a callback go on, so backward() hangs
# past every timeout. BACKEND=gloo trains. CONTROL=1 calls the future's wait().
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, threading, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
side, room, futures = dist.new_group(timeout=datetime.timedelta(seconds=5)), threading.Semaphore(1), []
def clip(future):
    gradients = future.value()[0]
    dist.all_reduce(norm := gradients.norm(), group=side)
    room.release()
    return gradients / norm
def hook(state, bucket):
    if CONTROL and futures: futures[-1].wait()
    while os.environ.get("HOW") == "done" and futures and not futures[-1].done(): time.sleep(0.001)
    room.acquire()
    futures.append(dist.all_reduce(bucket.buffer(), async_op=True).get_future().then(clip))
    return futures[-1]
network = torch.nn.Sequential(*(torch.nn.Linear(64, 64) for _ in range(4)))
model = torch.nn.parallel.DistributedDataParallel(network, bucket_cap_mb=0.01)
model.register_comm_hook(None, hook)
(watchdog := threading.Timer(12, lambda: (verdict(True, "backward() hangs for 12 s"), os._exit(0)))).start()
for step in range(4): model(torch.ones(64)).sum().backward()
watchdog.cancel()
verdict(False, "4 steps")
dist.destroy_process_group()
J
local_ranks
conclude
