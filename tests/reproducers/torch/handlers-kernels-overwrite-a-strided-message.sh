#!/bin/bash
# Rank 0 receives into a strided tensor on a device, beside other posted receives. Its handler swaps values into the tensor and back.
# If the message ends just as the hold begins, it is later copied out before the handler's kernels, and is lost with no error. CONTROL=1 synchronizes in the handler.
. "$(dirname "$0")/../lib/device.sh"
export OTHERS=${OTHERS:-300}
cat >job.py <<'J'
import os, random, signal, time, late_device, torch, torch.distributed as dist
from check import *
late_device.add()
dist.init_process_group("taketurns")
rank, lost, rounds = dist.get_rank(), [], 600
def swap(*_):
    own = data.clone()
    data.fill_(-5), data.copy_(own)
    if CONTROL: late_device.synchronize()
signal.signal(signal.SIGUSR1, swap)
end = time.monotonic() + 25
for step in range(1, rounds):
    if rank == 0:
        data = torch.zeros(8).to("late")[::2] if not os.environ.get("PLAIN") else torch.zeros(4).to("late")
        late_device.synchronize()
        work = dist.irecv(data, 1)
        others = [dist.irecv(torch.zeros(4), 1, tag=1) for _ in range(int(os.environ["OTHERS"]))]
    dist.all_reduce(is_over := torch.tensor([float(time.monotonic() > end or len(lost) > 4)]))
    time.sleep(random.uniform(0, 0.003))
    if rank == 1:
        dist.send(torch.full([4], float(step)), 0), dist.barrier()
        for each in [dist.isend(torch.ones(4), 0, tag=1) for _ in range(int(os.environ["OTHERS"]))]: each.wait()
    else:
        signal.raise_signal(signal.SIGUSR1), work.wait(), dist.barrier()
        if data.cpu().ne(step).any(): lost.append((step, data.cpu().tolist()))
        for each in others: each.wait()
    if is_over: break
if rank == 0: verdict(bool(lost), f"{len(lost)} of {step} messages were lost: {lost[:2]}")
dist.destroy_process_group()
J
local_ranks
conclude
