#!/bin/bash
# A DDP hook exchanges a message, and its callback another with the same peer and tag. Under Join, rank 1 has no inputs at all.
# Having made no backward pass, it once did not hold its callbacks' messages back, while rank 0 did, and the two kinds were
# swapped. Both should raise before that. CONTROL=1 gives rank 1 one input.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import time, torch, torch.distributed as dist
from check import *
dist.init_process_group("taketurns")
rank, swapped = dist.get_rank(), []
def exchange(value):
    sending = dist.isend(torch.tensor([value]), 1 - rank)
    dist.recv(received := torch.zeros(1), 1 - rank)
    sending.wait()
    if received != value: swapped.append((value, received.item()))
def hook(state, bucket):
    time.sleep(0.05)
    exchange(1.0)
    def finish(future):
        exchange(2.0)
        return future.value()[0]
    return dist.all_reduce(bucket.buffer(), async_op=True).get_future().then(finish)
layers = torch.nn.Sequential(*(torch.nn.Linear(600, 600) for _ in range(4)))
model = torch.nn.parallel.DistributedDataParallel(layers, bucket_cap_mb=1)
model.register_comm_hook(None, hook)
try:
    with model.join():
        for _ in range(4 if rank == 0 else 1 if CONTROL else 0):
            model(torch.randn(4, 600)).sum().backward()
    ending = "no error"
except RuntimeError as error:
    ending = str(error).splitlines()[0]
verdict(swapped or "races with the backward pass" not in ending, f"rank {rank} got {len(swapped)} messages of the wrong kind, with {ending}")
dist.destroy_process_group()
J
local_ranks
conclude
