#!/bin/bash
# P12: no tensor of a call that is under way may change under a signal handler. Here a
# callback starts an async sum, and the program waits for the callback, as the guide asks. A signal comes before the sum has ended.
# Its handler runs at once, and saves half of the weights summed. CONTROL=1 starts the sum outside the callback.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import signal, time, torch, torch.distributed as dist
from check import *
dist.init_process_group("taketurns")
weights, works = torch.ones(4), []
def save(*_):
    first = weights[:2].tolist()
    time.sleep(3)  # A slow disk.
    verdict(len(set(saved := first + weights[2:].tolist())) > 1, f"the handler saved {saved}")
def start_sum(_):
    time.sleep(dist.get_rank())
    works.append(dist.all_reduce(weights, async_op=True))
signal.signal(signal.SIGTERM, save)
time.sleep(dist.get_rank())
future = dist.all_reduce(torch.ones(1), async_op=True).get_future()
start_sum(future.wait()) if CONTROL else future.then(start_sum).wait()
if dist.get_rank() == 0: signal.raise_signal(signal.SIGTERM)
works[0].wait()
dist.destroy_process_group()
J
local_ranks
conclude
