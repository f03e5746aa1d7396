#!/bin/bash
# A DDP hook on a device sums its bucket in two halves. The first callback starts the second sum, whose callback averages the bucket and
# completes the hook's own future. That inner callback does not run on the hook's stream, so DDP reads the bucket before its kernel.
# CONTROL=1 trains on the CPU.
. "$(dirname "$0")/../lib/device.sh"
cat >job.py <<'J'
import late_device, torch, torch.distributed as dist
from check import *
late_device.add()
dist.init_process_group("taketurns")
device, streams = "cpu" if CONTROL else "late", []
def hook(_, bucket):
    result, (first, second) = torch.futures.Future(), bucket.buffer().tensor_split(2)
    def average(_):
        streams.append(late_device.current_stream().stream_id)
        mean = bucket.buffer() / 2
        late_device.sleep(0.3)  # A slow kernel.
        result.set_result(bucket.buffer().copy_(mean))
    def sum_the_rest(_):
        dist.all_reduce(second, async_op=True).get_future().add_done_callback(average)
    streams.append(late_device.current_stream().stream_id)
    dist.all_reduce(first, async_op=True).get_future().add_done_callback(sum_the_rest)
    return result
model = torch.nn.parallel.DistributedDataParallel(layer := torch.nn.Linear(4, 1, bias=False).to(device))
model.register_comm_hook(None, hook)
model(torch.ones(1, 4).to(device)).sum().backward()
seen = layer.weight.grad.cpu().max().item()
verdict(seen != 1, f"rank {dist.get_rank()}: the hook and its inner callback ran on the streams {streams}, and the mean of two ones is {seen:g}")
dist.destroy_process_group()
J
local_ranks
conclude
