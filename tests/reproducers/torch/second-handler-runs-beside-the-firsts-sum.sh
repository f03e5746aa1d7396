#!/bin/bash
# Two signals come during one blocking call. The first handler starts a sum without waiting, and the second sees the tensor change.
# CONTROL=1 sends the second after the call.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import contextlib, signal, threading, time, torch, torch.distributed as dist
from check import *
dist.init_process_group("taketurns")
weights, works, main = torch.ones(1000), [], threading.get_ident()
def average(*_): works.append(dist.all_reduce(weights, async_op=True))
def save(*_):
    before = weights[0].item()
    tell("saving"), time.sleep(2)
    verdict(weights[-1] != before, f"the second handler saw {before} and then {weights[-1].item()}")
signal.signal(signal.SIGUSR1, average), signal.signal(signal.SIGUSR2, save)
def send():
    for each in (signal.SIGUSR1, signal.SIGUSR2)[: 1 if CONTROL else 2]: signal.pthread_kill(main, each)
    tell("signalled")
if dist.get_rank() == 0:
    threading.Timer(1, send).start()
    dist.broadcast_object_list([None], 1)
    if CONTROL: signal.raise_signal(signal.SIGUSR2)
else:
    hear("signalled"), time.sleep(0.3), dist.broadcast_object_list([1], 1)
    with contextlib.suppress(TimeoutError): hear("saving", 3)
    average()
works[0].wait()
dist.destroy_process_group()
J
local_ranks
conclude
