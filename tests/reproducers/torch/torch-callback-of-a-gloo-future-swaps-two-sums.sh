#!/bin/bash
# A job has a Gloo group beside its Taketurns one. A callback on a future of the Gloo group starts a sum in the Taketurns
# group, and races with a plain call, since rank 1 is a straggler. The guide says that the backend "raises 'the ranks differ' before
# any data is mixed up", but this callback has no label, and the sums are swapped. CONTROL=1 makes both groups Taketurns'.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"], timeout=datetime.timedelta(seconds=30))
side = dist.new_group(backend=None if CONTROL else "gloo")
rank, count, loss = dist.get_rank(), torch.tensor([1]), torch.tensor([1000])
dist.barrier()
try:
    time.sleep(rank)
    future = dist.all_reduce(torch.ones(1), group=side, async_op=True).get_future().then(lambda _: dist.all_reduce(count))
    time.sleep(0.5)
    dist.all_reduce(loss)
    future.wait()
    verdict((int(count), int(loss)) != (2, 2000), f"rank {rank} got {int(count)} and {int(loss)}, for 2 and 2000, with no error")
except RuntimeError as error:
    verdict(False, f"rank {rank} was told: {str(error)[:120]!r}")
time.sleep(1)
os._exit(0)
J
local_ranks
conclude
