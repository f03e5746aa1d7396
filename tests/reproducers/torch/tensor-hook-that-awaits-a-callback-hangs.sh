#!/bin/bash
# A gradient's own hook waits, by an event, until the callbacks of the earlier buckets have run, and those communicate in a
# group of their own. The backend holds them until backward() ends or the DDP hook itself waits, so the pass hangs for
# good, beyond the group's timeout. BACKEND=gloo runs it, and so did release 0.4. CONTROL=1 waits for their futures.
. "$(dirname "$0")/../lib/jobs.sh"
cat > job.py <<'J'
import datetime, os, threading, torch, torch.distributed as dist
from check import *
LIMIT = datetime.timedelta(seconds=10)
dist.init_process_group(os.environ["BACKEND"], timeout=LIMIT)
side, in_flight = dist.new_group(timeout=LIMIT), []

def hook(_, bucket):
    ended = threading.Event()
    def divide(summed):
        dist.all_reduce(ranks := torch.ones(1), group=side)
        ended.set()
        return summed.value()[0] / ranks
    future = dist.all_reduce(bucket.buffer(), async_op=True).get_future().then(divide)
    in_flight.append(future if CONTROL else ended)
    return future

def await_earlier_buckets(_):
    while in_flight:
        if in_flight.pop().wait(*[] if CONTROL else [40]) is False:
            verdict(True, "backward() has stood still for 40 s")
            os._exit(1)

network = torch.nn.Sequential(*(torch.nn.Linear(64, 64) for _ in range(3)))
network[0].weight.register_hook(await_earlier_buckets)
model = torch.nn.parallel.DistributedDataParallel(network, bucket_cap_mb=0.01)
model.register_comm_hook(None, hook)
for _ in range(4): model(torch.ones(64)).sum().backward()
verdict(False, "all steps succeeded")
J
local_ranks
conclude
