#!/bin/bash
# A layer's backward pass fetches something from a thread pool, as when activations are offloaded. On one rank, one fetch takes
# 35 s. That is taken for a wait for the DDP hook's callback, whose sum then begins too early. CONTROL=1 sleeps as long instead.
LIMIT=100
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import concurrent.futures, time, torch, torch.distributed as dist
from check import *
dist.init_process_group("taketurns")
pool = concurrent.futures.ThreadPoolExecutor(1)
def fetch(_):
    seconds = 35 if dist.get_rank() == 0 and step == 2 else 0
    time.sleep(seconds) if CONTROL else pool.submit(time.sleep, seconds).result()
def hook(state, bucket):
    def scale(future):
        dist.all_reduce(norm := bucket.buffer().norm().reshape(1))
        return bucket.buffer().div_(norm)
    return dist.all_reduce(bucket.buffer(), async_op=True).get_future().then(scale)
layers = torch.nn.Sequential(*(torch.nn.Linear(600, 600) for _ in range(4)))
layers[1].register_forward_hook(lambda _, __, output: output.register_hook(fetch) and None)
model = torch.nn.parallel.DistributedDataParallel(layers, bucket_cap_mb=1)
model.register_comm_hook(None, hook)
try:
    for step in range(4):
        model(torch.randn(4, 600)).sum().backward()
    verdict(False, "all steps were made")
except RuntimeError as error:
    verdict(True, str(error).splitlines()[0])
J
local_ranks
conclude
