#!/bin/bash
# The backend assumes that autograd runs a device's pass on a thread of its own. Under set_multithreading_enabled(False) it runs on
# the caller's, and the backend takes it for a nested pass. If DDP then skips its last bucket, nothing lets a hook's callback
# communicate, and the step fails at the group's timeout. CONTROL=1 leaves autograd's threads on.
. "$(dirname "$0")/../lib/device.sh"
cat >job.py <<'J'
import datetime, os, threading, late_device, torch, torch.distributed as dist
from check import *
late_device.add()
dist.init_process_group("taketurns", timeout=datetime.timedelta(seconds=6))

class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.unused, self.used = torch.nn.Linear(600, 600, bias=False), torch.nn.Linear(4, 4, bias=False)
    def forward(self, x): return self.used(x)

def clip(future):
    gradients = future.value()[0]
    dist.all_reduce(norm := gradients.norm())
    return gradients / norm

model = torch.nn.parallel.DistributedDataParallel(Model().to("late"), find_unused_parameters=True, skip_all_reduce_unused_params=True)
model.register_comm_hook(None, lambda state, bucket: dist.all_reduce(bucket.buffer(), async_op=True).get_future().then(clip))
threading.Timer(20, lambda: (verdict(True, "backward() hangs for 20 s"), os._exit(0))).start()
try:
    with torch.autograd.set_multithreading_enabled(bool(CONTROL)):
        for step in range(3): model(torch.ones(4).to("late")).sum().backward()
    verdict(False, "3 steps")
except RuntimeError as error:
    verdict(True, str(error).strip().splitlines()[0][:220])
os._exit(0)
J
local_ranks
conclude
