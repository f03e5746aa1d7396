#!/bin/bash
# P1, P11: a DDP hook's callback starts a collective, in a group of its own. With skip_all_reduce_unused_params, DDP calls no
# hook for a bucket of unused parameters. If that is the last one, nothing lets the callbacks go on, and backward() hangs
# past the group's timeout. BACKEND=gloo trains. CONTROL=1 skips no bucket.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, threading, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
side = dist.new_group(timeout=datetime.timedelta(seconds=5))
class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.unused, self.used = torch.nn.Linear(600, 600, bias=False), torch.nn.Linear(4, 4, bias=False)
    def forward(self, x): return self.used(x)
def clip(future):
    gradients = future.value()[0]
    dist.all_reduce(norm := gradients.norm(), group=side)
    return gradients / norm
model = torch.nn.parallel.DistributedDataParallel(Model(), find_unused_parameters=True, skip_all_reduce_unused_params=not CONTROL)
model.register_comm_hook(None, lambda state, bucket: dist.all_reduce(bucket.buffer(), async_op=True).get_future().then(clip))
(watchdog := threading.Timer(12, lambda: (verdict(True, "backward() hangs for 12 s"), os._exit(0)))).start()
for step in range(3): model(torch.ones(4)).sum().backward()
watchdog.cancel()
verdict(False, "3 steps")
dist.destroy_process_group()
J
local_ranks
conclude
