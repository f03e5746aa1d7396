#!/bin/bash
# P1, P11: in a DDP hook, the backend promises to order the callbacks' collectives. Here the hook also counts its unfinished
# works with is_completed(), which is no wait. Where that returns true, it starts the callback's collective, and blocks. It does so
# only on the slower rank, and the job fails with "the ranks differ". CONTROL=1 does not ask the works.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import time, torch, torch.distributed as dist
from check import *
dist.init_process_group("taketurns")
def hook(in_flight, bucket):
    def sum_scaled(future):
        dist.all_reduce(scaled := bucket.buffer() / scale)
        return scaled * scale
    if dist.get_rank() == 0: time.sleep(0.1)
    if not CONTROL: in_flight[:] = [work for work in in_flight if not work.is_completed()]
    in_flight.append(dist.all_reduce(scale := bucket.buffer().abs().max(), dist.ReduceOp.MAX, async_op=True))
    return in_flight[-1].get_future().then(sum_scaled)
network = torch.nn.Sequential(*(torch.nn.Linear(64, 64) for _ in range(4)))
model = torch.nn.parallel.DistributedDataParallel(network, bucket_cap_mb=0.01)
model.register_comm_hook([], hook)
try:
    for step in range(4): model(torch.ones(64)).sum().backward()
    verdict(False, "4 steps")
except RuntimeError as error:
    verdict(True, str(error).splitlines()[0])
J
local_ranks
conclude
