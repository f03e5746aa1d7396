#!/bin/bash
# A DDP hook on a device attaches two callbacks to a plain future of its own. The first starts a sum and returns its work, and the second
# waits for that. PyTorch allows that for a future without devices, but the step fails. CONTROL=1 trains on the CPU.
. "$(dirname "$0")/../lib/device.sh"
cat >job.py <<'J'
import late_device, torch, torch.distributed as dist
from check import *
late_device.add()
dist.init_process_group("taketurns")
device = "cpu" if CONTROL else "late"
def hook(_, bucket):
    def finish(started):
        started.value().wait()
        return bucket.buffer()
    ready = torch.futures.Future()
    summed = ready.then(lambda _: dist.all_reduce(bucket.buffer(), async_op=True)).then(finish)
    ready.set_result(None)
    return summed
model = torch.nn.parallel.DistributedDataParallel(layer := torch.nn.Linear(4, 1, bias=False).to(device))
model.register_comm_hook(None, hook)
try:
    model(torch.ones(1, 4).to(device)).sum().backward()
    total = layer.weight.grad.cpu().max().item()
    verdict(total != 2, f"rank {dist.get_rank()} got {total:g} as the sum of two ones")
except RuntimeError as error:
    verdict(True, f"rank {dist.get_rank()}: {str(error).splitlines()[0]}")
os._exit(0)
J
local_ranks
conclude
