#!/bin/bash
# A model lies on two devices. Its DDP hook keeps one bucket in flight, by waiting for the last bucket's future, and its callback makes a
# second sum. The buckets' hooks run on two threads, so that wait is not seen, and the job fails at its timeout. CONTROL=1 uses one device.
. "$(dirname "$0")/../lib/device.sh"
export TORCH_CPP_LOG_LEVEL=FATAL
cat >job.py <<'J'
import datetime, late_device, torch, torch.distributed as dist
from check import *
late_device.add()
dist.init_process_group("taketurns")
group = dist.new_group(timeout=datetime.timedelta(seconds=8))
devices, in_flight = ["late:1" if CONTROL else "late:0", "late:1"], []
class Network(torch.nn.Sequential):
    def forward(self, inputs): return self[1](self[0](inputs).cpu().to(devices[1]))
def hook(_, bucket):
    def divide(summed):
        dist.all_reduce(ranks := torch.ones(1).to(bucket.buffer().device), group=group)
        return summed.value()[0] / ranks
    if in_flight:
        in_flight.pop().wait()
    in_flight.append(dist.all_reduce(bucket.buffer(), group=group, async_op=True).get_future().then(divide))
    return in_flight[0]
network = Network(*(torch.nn.Linear(64, 64).to(device) for device in devices))
model = torch.nn.parallel.DistributedDataParallel(network, process_group=group, bucket_cap_mb=0.01)
model.register_comm_hook(None, hook)
try:
    for step in range(4):
        model(torch.ones(64).to(devices[0])).sum().backward()
    verdict(False, f"rank {dist.get_rank()}: all steps succeeded")
except RuntimeError as error:
    verdict(True, f"rank {dist.get_rank()} failed in step {step}: {str(error).splitlines()[0][:260]}")
os._exit(0)
J
local_ranks
conclude
