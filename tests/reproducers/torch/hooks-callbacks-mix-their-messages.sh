#!/bin/bash
# Each callback of a DDP hook exchanges its bucket twice with the other rank, by isend and recv. In one step, one of them is
# held up for a second on one rank. Callbacks that communicate should keep their order. Messages do not count as that, so
# the next one passes, and buckets get each other's data with no error. CONTROL=1 holds nothing up.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank = dist.get_rank()
def hook(_, bucket):
    index, gradients = bucket.index(), bucket.buffer()
    def gossip(_):
        if rank == 1 and step == 3 and index == 0 and not CONTROL:
            time.sleep(1)
        for _ in range(2):
            other = torch.empty_like(gradients)
            sending = dist.isend(gradients, 1 - rank)
            dist.recv(other, 1 - rank)
            sending.wait()
            gradients.add_(other).div_(2)
        return gradients
    return dist.all_reduce(torch.zeros(1), async_op=True).get_future().then(gossip)
class Two(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.a, self.b = (torch.nn.Parameter(torch.ones(1 << 19)) for _ in range(2))
    def forward(self):
        return self.a.sum() + 100 * self.b.sum()
model = torch.nn.parallel.DistributedDataParallel(Two(), bucket_cap_mb=1)
model.register_comm_hook(None, hook)
wrong = []
for step in range(6):
    model.zero_grad()
    model().backward()
    if (got := (model.module.a.grad[0].item(), model.module.b.grad[0].item())) != (1, 100):
        wrong.append((step, got))
verdict(wrong, f"rank {rank}: steps whose gradients were not (1, 100): {wrong}")
dist.destroy_process_group()
J
local_ranks
conclude
