#!/bin/bash
# A DDP hook exchanges a count with the other rank by send and recv, and its callback exchanges a norm. Callbacks that
# communicate are to follow the backward pass, but their messages begin at once. So they race with the next hook's, and counts
# arrive as norms with no error. Release 0.4 does the same. CONTROL=1 gives the callback's messages another tag.
. "$(dirname "$0")/../lib/jobs.sh"
cat > job.py <<'J'
import datetime, torch, torch.distributed as dist
from check import *
dist.init_process_group("taketurns", timeout=datetime.timedelta(seconds=10))
peer, wrong = 1 - dist.get_rank(), []

def exchange(value, tag):
    own, other = torch.tensor(value), torch.empty(())
    if peer == 0: dist.recv(other, peer, tag=tag)
    dist.send(own, peer, tag=tag)
    if peer == 1: dist.recv(other, peer, tag=tag)
    wrong.append(other.item() != value)

def hook(_, bucket):
    def note_norm(summed):
        exchange(100.0, 1 if CONTROL else 0)
        return summed.value()[0]
    exchange(1.0, 0)
    return dist.all_reduce(bucket.buffer(), async_op=True).get_future().then(note_norm)

network = torch.nn.Sequential(*(torch.nn.Linear(256, 256) for _ in range(6)))
model = torch.nn.parallel.DistributedDataParallel(network, bucket_cap_mb=0.1)
model.register_comm_hook(None, hook)
for _ in range(100): model(torch.ones(64, 256)).sum().backward()
verdict(any(wrong), f"{sum(wrong)} of {len(wrong)} messages were wrong")
dist.destroy_process_group()
J
local_ranks
conclude
