#!/bin/bash
# A sum on a device has a callback that only divides it. The program waits for the work, or makes a barrier, and then reads
# the tensor on the stream on which it made the call. It gets the sum, and not the average. CONTROL=1 keeps the tensor on the CPU.
. "$(dirname "$0")/../lib/device.sh"
cat >job.py <<'J'
import late_device, torch, torch.distributed as dist
from check import *
late_device.add()
dist.init_process_group("taketurns")
def average(done):
    mean = (total := done.value()[0]) / 2
    late_device.sleep(0.3)  # A slow kernel.
    total.copy_(mean)
seen = {}
for name, wait in {"wait()": lambda work: work.wait(), "a barrier": lambda work: dist.barrier()}.items():
    work = dist.all_reduce(data := torch.ones(1000).to("cpu" if CONTROL else "late"), async_op=True)
    work.get_future().then(average)
    wait(work)
    seen[name] = data.cpu().max().item()
    late_device.synchronize()
verdict(set(seen.values()) != {1}, f"rank {dist.get_rank()} saw these averages of two ones: {seen}")
dist.destroy_process_group()
J
local_ranks
conclude
