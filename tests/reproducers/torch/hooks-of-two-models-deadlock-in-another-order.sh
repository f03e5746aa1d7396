#!/bin/bash
# P1, P11: two DDP models have groups of their own, and so do their hooks' callbacks. The ranks run the models in different orders,
# with one backward(). At its end, each waits for one model's callbacks before it lets the other's communicate, so both wait
# for the timeout. BACKEND=gloo trains. CONTROL=1 runs the models in one order.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
def make_model():
    group, side = (dist.new_group(timeout=datetime.timedelta(seconds=8)) for _ in range(2))
    def clip(future):
        dist.all_reduce(norm := future.value()[0].norm(), group=side)
        return future.value()[0] / norm
    def hook(state, bucket): return dist.all_reduce(bucket.buffer(), group=group, async_op=True).get_future().then(clip)
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(4, 4), process_group=group, find_unused_parameters=True)
    model.register_comm_hook(None, hook)
    return model
models = [make_model(), make_model()]
if dist.get_rank() == 1 and not CONTROL: models.reverse()
try:
    for step in range(4): sum(model(torch.ones(4)).sum() for model in models).backward()
    verdict(False, "4 steps")
except RuntimeError as error:
    verdict(True, str(error).splitlines()[0])
dist.destroy_process_group()
J
local_ranks
conclude
