#!/bin/bash
# A DDP hook leaves a sum running with a callback. After backward(), rank 0 forks a child that saves the model with
# torch.distributed.checkpoint, and uses no group. It should finish. Its wait for a future of its own waits for the parent's
# callback, whose thread it lacks, with no limit. CONTROL=1 attaches no callback.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import multiprocessing, os, time, torch, torch.distributed as dist, torch.distributed.checkpoint as dcp
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank, side, norms = dist.get_rank(), dist.new_group(), []
def hook(_, bucket):
    future = dist.all_reduce(bucket.buffer().div_(2), async_op=True).get_future().then(lambda done: done.value()[0])
    if rank == 1:
        time.sleep(1)
    norm = dist.all_reduce(torch.ones(1), group=side, async_op=True)
    if not CONTROL:
        norm.get_future().then(lambda done: norms.append(done.value()[0]))
    return future
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(8, 8))
model.register_comm_hook(None, hook)
model(torch.ones(8)).sum().backward()
if rank == 0:
    options = {"checkpoint_id": "saved", "no_dist": True}
    saver = multiprocessing.get_context("fork").Process(target=dcp.save, args=[model.state_dict()], kwargs=options)
    saver.start()
    saver.join(15)
    verdict(saver.exitcode != 0, f"the child's exit code after at most 15 s: {saver.exitcode}")
    saver.kill()
dist.barrier()
dist.destroy_process_group()
J
local_ranks
conclude
