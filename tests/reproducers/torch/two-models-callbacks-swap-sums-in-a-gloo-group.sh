#!/bin/bash
# Two models with one hook share a backward pass, and their callbacks sum a number in one Gloo group. Each rank's other model is slow.
# The ranks compare their callbacks' labels first, and those must name the model, or both callbacks get the other model's number
# before backward() raises. CONTROL=1 gives the second model's callback another name, and must raise with no wrong sum.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import time, torch, torch.distributed as dist
from check import *
dist.init_process_group("taketurns")
rank, gloo, sums = dist.get_rank(), dist.new_group(backend="gloo"), []
def hook(index, bucket):
    def report(done):
        time.sleep(2 * (index != rank))
        dist.all_reduce(total := torch.tensor(100**index), group=gloo)
        sums.append((total.item(), 2 * 100**index))
        return done.value()[0]
    future = dist.all_reduce(bucket.buffer(), async_op=True).get_future()
    return future.then((lambda done: report(done)) if CONTROL and index else report)
models = [torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(4, 4)) for _ in range(2)]
for index, model in enumerate(models): model.register_comm_hook(index, hook)
try:
    sum(model(torch.ones(4)).sum() for model in models).backward()
    ending = "no error"
except RuntimeError as error:
    ending = str(error).splitlines()[0][:100]
verdict(any(got != right for got, right in sums), f"rank {rank} got (sum, right sum) {sums}, with {ending}")
J
local_ranks 2>/dev/null
conclude
