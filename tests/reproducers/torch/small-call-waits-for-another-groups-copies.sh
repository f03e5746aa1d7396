#!/bin/bash
# A large sum on a device takes 4 s to copy to the host. A small sum that follows it has a group of its own, as the guide advises,
# and still waits for all of those copies. CONTROL=1 keeps the large tensor on the CPU.
. "$(dirname "$0")/../lib/device.sh"
cat >job.py <<'J'
import time, late_device, torch, torch.distributed as dist
from check import *
knobs = late_device.add()
dist.init_process_group("taketurns")
own, large, small = dist.new_group(), torch.ones(50_000_000).to("cpu" if CONTROL else "late"), torch.ones(1).to("late")
late_device.synchronize()
knobs.seconds_per_byte = 4 / large.nbytes
dist.barrier()
work = dist.all_reduce(large, async_op=True)
time.sleep(0.2)
began = time.monotonic()
dist.all_reduce(small, group=own)
took = time.monotonic() - began
verdict(took > 2, f"rank {dist.get_rank()}: a sum of one number in its own group took {took:.2f} s")
work.wait()
dist.destroy_process_group()
J
local_ranks
conclude
