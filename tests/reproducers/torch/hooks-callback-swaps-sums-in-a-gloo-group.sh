#!/bin/bash
# DDP runs on this backend. Its hook sums a count in a Gloo group, and the hook's callback sums a norm there. That races with
# the next hook's, so backward() should raise before any count is added to a norm. CONTROL=1 uses no Gloo, and must not raise.
. "$(dirname "$0")/../lib/jobs.sh"
cat > job.py <<'J'
import datetime, torch, torch.distributed as dist
from check import *
LIMIT = datetime.timedelta(seconds=10)
dist.init_process_group("taketurns", timeout=LIMIT)
side, counts, norms = dist.new_group(backend="taketurns" if CONTROL else "gloo", timeout=LIMIT), [], []

def hook(_, bucket):
    def note_norm(summed):
        dist.all_reduce(norm := torch.tensor(100.0), group=side)
        norms.append(norm.item())
        return summed.value()[0]
    dist.all_reduce(count := torch.tensor(1.0), group=side)
    counts.append(count.item())
    return dist.all_reduce(bucket.buffer().div_(count), async_op=True).get_future().then(note_norm)

network = torch.nn.Sequential(*(torch.nn.Linear(256, 256) for _ in range(6)))
model = torch.nn.parallel.DistributedDataParallel(network, bucket_cap_mb=0.1)
model.register_comm_hook(None, hook)
try:
    for _ in range(100): model(torch.ones(64, 256)).sum().backward()
    ending = "no error"
except RuntimeError as error:
    ending = str(error).splitlines()[0]
wrong = sum(count != 2 for count in counts) + sum(norm != 200 for norm in norms)
verdict(wrong or (ending == "no error") != bool(CONTROL), f"{wrong} of {len(counts) + len(norms)} sums were wrong, with {ending}")
dist.destroy_process_group()
J
local_ranks
# The other rank may only see Gloo's connections close.
[ "$CONTROL" ] || grep -q "races with the backward pass" verdicts || echo "bad no rank has named the race" >>verdicts
conclude
