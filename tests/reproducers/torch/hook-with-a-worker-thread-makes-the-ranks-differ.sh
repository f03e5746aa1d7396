#!/bin/bash
# A DDP hook has one worker thread prepare each bucket, and sums it in a callback of that job's future. Every rank attaches the
# same function, and under Gloo the sums begin in the buckets' order however fast the worker is. Here a callback whose future
# is done already is put off to the end of backward(), and one whose future ends later runs at once. So it overtakes on one
# rank, and the job fails with "the ranks differ". CONTROL=1 makes the worker slow for all buckets.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import concurrent.futures, datetime, os, time, torch, torch.distributed as dist
from torch import nn
from check import *
dist.init_process_group(os.environ["BACKEND"], timeout=datetime.timedelta(seconds=15))
rank, worker = dist.get_rank(), concurrent.futures.ThreadPoolExecutor(1)
def prepare(gradients, seconds, prepared):
    time.sleep(seconds)
    prepared.set_result(gradients.div_(2))
def add_up(prepared):
    dist.all_reduce(prepared.value())
    return prepared.value()
def hook(_, bucket):
    is_quick = rank == 0 and bucket.index() == 0 and not CONTROL
    worker.submit(prepare, bucket.buffer(), 0 if is_quick else 0.2, prepared := torch.futures.Future())
    time.sleep(0.05)
    return prepared.then(add_up)
network = nn.Sequential(*(nn.Linear(64, 64) for _ in range(3)))
network[0].register_full_backward_pre_hook(lambda *_: time.sleep(0.5))  # A layer that takes long.
model = nn.parallel.DistributedDataParallel(network, bucket_cap_mb=0.01)
model.register_comm_hook(None, hook)
try:
    for step in range(3): model(torch.ones(2, 64)).sum().backward()
    verdict(False, f"rank {rank} has trained")
except RuntimeError as error:
    verdict(True, f"rank {rank}, step {step}: {str(error).splitlines()[0]}")
tell(f"over{rank}"); hear(f"over{1 - rank}")
os._exit(0)
J
local_ranks
conclude
