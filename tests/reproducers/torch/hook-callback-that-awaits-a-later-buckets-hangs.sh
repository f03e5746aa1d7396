#!/bin/bash
# A DDP hook clips by the norm of all gradients. Each bucket's callback only computes: it notes its part, and waits for the
# total, which the last one sets. A model's callbacks share one thread, so the first holds up the rest. backward() should
# raise at the group's timeout, and say why. CONTROL=1 has the model fit into one bucket, and must train.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, threading, torch, torch.distributed as dist
from torch import nn
from check import *
dist.init_process_group(os.environ["BACKEND"], timeout=datetime.timedelta(seconds=5))
def hook(_, bucket):
    gradients, part, is_last = bucket.buffer(), torch.futures.Future(), bucket.is_last()
    parts.append(part)
    def clip(_):
        part.set_result(gradients.square().sum())
        if is_last: norm.set_result(sum(each.wait() for each in parts).sqrt())
        return gradients.div_(norm.wait().clamp(min=1))
    return dist.all_reduce(gradients, async_op=True).get_future().then(clip)
network = nn.Sequential(nn.Linear(64, 64, bias=False), nn.Linear(64, 64, bias=False))
model = nn.parallel.DistributedDataParallel(network, bucket_cap_mb=1 if CONTROL else 0.01)
model.register_comm_hook(None, hook)
def give_up():
    verdict(True, f"rank {dist.get_rank()} is still in the backward() of step {step} after 15 s, with a timeout of 5 s")
    os._exit(0)
(timer := threading.Timer(15, give_up)).start()
try:
    for step in range(3):
        parts, norm = [], torch.futures.Future()
        model(torch.ones(2, 64)).sum().backward()
    verdict(False, f"rank {dist.get_rank()} has trained, with {len(parts)} buckets")
except RuntimeError as error:
    verdict(CONTROL or "none may wait for a later one" not in str(error), f"rank {dist.get_rank()}: {error}")
timer.cancel()
dist.destroy_process_group()
J
local_ranks
conclude
