#!/bin/bash
# A DDP hook's callback starts a second sum, and the backend is to keep that in order. Under TORCH_DISTRIBUTED_DEBUG=DETAIL,
# PyTorch's wrapper first compares each call over Gloo, before the backend can hold the callback back. That check races
# with those of later buckets, so the job fails, mostly at its timeout. Release 0.4 ran it. CONTROL=1 sets no debug mode.
. "$(dirname "$0")/../lib/jobs.sh"
[ "$CONTROL" ] || export TORCH_DISTRIBUTED_DEBUG=DETAIL
cat > job.py <<'J'
import datetime, os, torch, torch.distributed as dist
from check import *
dist.init_process_group("taketurns", timeout=datetime.timedelta(seconds=10))

def hook(_, bucket):
    def divide(summed):
        dist.all_reduce(ranks := torch.ones(1))
        return summed.value()[0] / ranks
    return dist.all_reduce(bucket.buffer(), async_op=True).get_future().then(divide)

network = torch.nn.Sequential(*(torch.nn.Linear(64, 64) for _ in range(4)))
model = torch.nn.parallel.DistributedDataParallel(network, bucket_cap_mb=0.01)
model.register_comm_hook(None, hook)
try:
    for step in range(20): model(torch.ones(64)).sum().backward()
    verdict(False, "all 20 steps succeeded")
except RuntimeError as error:
    verdict(True, f"step {step} failed: {str(error).splitlines()[0][:160]}")
    os._exit(1)
J
local_ranks
conclude
