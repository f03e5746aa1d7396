#!/bin/bash
# A DDP hook on a device sums its bucket, and averages it in a callback. It keeps that future. After backward(), the program waits for
# the future on a side stream, and reads the result there. It gets the bucket from before the callback's kernel.
# CONTROL=1 makes the same calls outside a hook.
. "$(dirname "$0")/../lib/device.sh"
cat >job.py <<'J'
import late_device, torch, torch.distributed as dist
from check import *
late_device.add()
dist.init_process_group("taketurns")
futures = []
def start(buffer):
    def average(done):
        mean = done.value()[0] / 2
        late_device.sleep(1)  # A slow kernel.
        return buffer.copy_(mean)
    futures.append(dist.all_reduce(buffer, async_op=True).get_future().then(average))
    return futures[-1]
if CONTROL:
    start(torch.ones(4).to("late"))
else:
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(4, 1, bias=False).to("late"))
    model.register_comm_hook(None, lambda _, bucket: start(bucket.buffer()))
    model(torch.ones(1, 4).to("late")).sum().backward()
with late_device.stream(late_device.Stream()):
    seen = futures[0].wait().cpu()[0].item()
verdict(seen != 1, f"rank {dist.get_rank()} saw {seen:g} as the average of two ones, after waiting for the future")
dist.destroy_process_group()
J
local_ranks
conclude
