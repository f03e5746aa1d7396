#!/bin/bash
# P8, C11: a signal handler may save a checkpoint. Rank 0 keeps two sums under way, as prefetching does, and gets two
# signals, whose handlers take 1.5 s. The tensors must not change under the second one either. The other rank comes once
# each handler has got under way, or after 7 s. In the control there is no first signal.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import contextlib, os, signal, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
tensors = [torch.ones(1_000_000) for _ in range(3)]
start = lambda number: dist.all_reduce(tensors[number], async_op=True)
if dist.get_rank() == 1:
    with contextlib.suppress(TimeoutError): hear("first checkpoint", 7)
    start(0).wait()
    for number in (1, 2):
        with contextlib.suppress(TimeoutError): hear("second checkpoint begins", 7)
        time.sleep(0.5)
        start(number).wait()
else:
    def first(*_):
        time.sleep(0 if CONTROL else 1.5)
        tell("first checkpoint")
    def second(*_):
        tell("second checkpoint begins")
        halves = [tensor[:500_000].clone() for tensor in tensors]
        time.sleep(1.5)
        for half, tensor in zip(halves, tensors):
            values = torch.cat([half, tensor[500_000:]]).unique().tolist()
            verdict(len(values) > 1, f"the checkpoint of a tensor whose elements are all alike holds {values}")
    works = [start(0), start(1)]
    signal.signal(signal.SIGALRM, first)
    first() if CONTROL else signal.setitimer(signal.ITIMER_REAL, 0.3)
    works[0].wait()
    works.append(start(2))
    signal.signal(signal.SIGALRM, second)
    signal.setitimer(signal.ITIMER_REAL, 0.3)
    for work in works:
        work.wait()
dist.destroy_process_group()
J
local_ranks
conclude
