#!/bin/bash
# Each bucket's callback sends a statistic to the peer, whose next hook receives it. During a warm-up, the hook waits for its
# sum and sends by itself. Nothing races, but the tag now counts as the backward pass's for good, so the callbacks stop before
# their sends, and both hooks wait for ever. CONTROL=1 has no warm-up.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, torch, torch.distributed as dist
from check import *
dist.init_process_group("taketurns", timeout=datetime.timedelta(seconds=20))
peer, sends = 1 - dist.get_rank(), []
def hook(state, bucket):
    def report(future):
        if not is_last: sends.append(dist.isend(future.value()[0].norm().reshape(1), peer))
        return future.value()[0]
    is_last = bucket.is_last()
    if bucket.index() > 0:
        dist.recv(torch.zeros(1), peer)
    work = dist.all_reduce(bucket.buffer(), async_op=True)
    if step < 2 and not CONTROL:
        work.wait()
    return work.get_future().then(report)
layers = torch.nn.Sequential(*(torch.nn.Linear(600, 600) for _ in range(4)))
model = torch.nn.parallel.DistributedDataParallel(layers, bucket_cap_mb=1)
model.register_comm_hook(None, hook)
try:
    for step in range(5):
        model(torch.randn(4, 600)).sum().backward()
    for each in sends: each.wait()
    verdict(False, "all steps were made")
except RuntimeError as error:
    verdict(True, f"step {step}: {str(error).splitlines()[0]}")
J
local_ranks
conclude
