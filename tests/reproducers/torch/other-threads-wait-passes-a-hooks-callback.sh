#!/bin/bash
# A DDP hook starts a sum, and divides it in a callback. A worker thread waits for the work, and then converts the result for
# DDP. wait() should return only after the callback has run. It returns sooner, and the gradients are sums in place of
# averages, with no error. CONTROL=1 has the worker wait for the callback's own future.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import concurrent.futures, os, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
worker = concurrent.futures.ThreadPoolExecutor(1)
def hook(_, bucket):
    small, result = bucket.buffer().half(), torch.futures.Future()
    work = dist.all_reduce(small, async_op=True)
    averaged = work.get_future().then(lambda _: small.div_(2))
    def convert():
        averaged.wait() if CONTROL else work.wait()
        result.set_result(small.float())
    worker.submit(convert)
    return result
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(512, 512, bias=False))
model.register_comm_hook(None, hook)
wrong = 0
for step in range(100):
    model.zero_grad()
    model(torch.ones(512)).sum().backward()
    wrong += bool((model.module.weight.grad != 1).any())
verdict(wrong, f"rank {dist.get_rank()} had wrong gradients in {wrong} of 100 steps")
dist.destroy_process_group()
J
local_ranks
conclude
