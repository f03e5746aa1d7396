#!/bin/bash
# A DDP hook exchanges a count with the other rank by send and recv, and its callback exchanges a norm with the same tag. That
# races with the next hook's, so backward() should raise before any count has arrived as a norm. Releases 0.4 and 0.5 swap them
# with no error. CONTROL=1 gives the callback's messages another tag, and must not raise.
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
try:
    for _ in range(100): model(torch.ones(64, 256)).sum().backward()
    ending = "no error"
except RuntimeError as error:
    ending = str(error).splitlines()[0]
is_as_expected = ending == "no error" if CONTROL else "races with the backward pass" in ending
verdict(any(wrong) or not is_as_expected, f"{sum(wrong)} of {len(wrong)} messages were wrong, with {ending}")
dist.destroy_process_group()
J
local_ranks
conclude
