#!/bin/bash
# P11: in a DDP hook "the backend keeps the second rule for you". The callbacks sum a norm. With WAY=slow, rank 0's hook once
# takes 4 s for a write. With WAY=limit, a semaphore allows two buckets in flight, and the callbacks have a group of their own. A guess
# that the hook waits for a callback would differ between the ranks, and fail them with "the ranks differ". CONTROL=1 does neither.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, threading, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank, way = dist.get_rank(), None if CONTROL else os.environ.get("WAY", "slow")
slots = threading.Semaphore(2 if way == "limit" else 100)
side = dist.new_group() if way == "limit" else None
def hook(_, bucket):
    def clip(done):
        try:
            dist.all_reduce(norm := done.value()[0].norm(), group=side)
        finally:
            slots.release()
        return done.value()[0] / norm
    slots.acquire()
    if (way, rank, step, bucket.index()) == ("slow", 0, 5, 2):
        time.sleep(4)
    return dist.all_reduce(bucket.buffer(), async_op=True).get_future().then(clip)
layers = torch.nn.Sequential(*(torch.nn.Linear(96, 96) for _ in range(8)))
model = torch.nn.parallel.DistributedDataParallel(layers, bucket_cap_mb=0.03)
model.register_comm_hook(None, hook)
try:
    for step in range(400 if way == "limit" else 20):
        model(torch.ones(96)).sum().backward()
    verdict(False, f"rank {rank} has finished")
except RuntimeError as error:
    verdict(True, f"rank {rank}, step {step}: {str(error).splitlines()[0][:400]}")
dist.destroy_process_group()
J
local_ranks
conclude
