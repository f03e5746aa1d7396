#!/bin/bash
# The main thread sets its SIGTERM handler, starts a thread that joins the group and trains, and waits for that. It runs no further
# instruction, so it has not wrapped the handler when the signal comes. The handler must not save half of the weights
# summed, since no thread waits for the sum. CONTROL=1 wakes the main thread now and then.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import contextlib, os, signal, threading, time, torch, torch.distributed as dist
from check import *
weights = torch.ones(4)
def save(*_):
    first = weights[:2].tolist()
    tell("saving"), hear("summed"), time.sleep(1)
    verdict(len(set(saved := first + weights[2:].tolist())) > 1, f"the handler saved {saved}")
    tell("saved")
def train():
    time.sleep(0.5)
    dist.init_process_group("taketurns")
    if dist.get_rank() == 1:
        with contextlib.suppress(TimeoutError): hear("saving", 7)
    work = dist.all_reduce(weights, async_op=True)
    if dist.get_rank() == 0: time.sleep(1), os.kill(os.getpid(), signal.SIGTERM), hear("saved")
    work.wait()
    tell("summed")
    dist.destroy_process_group()
signal.signal(signal.SIGTERM, save)
(trainer := threading.Thread(target=train)).start()
while trainer.is_alive(): trainer.join(0.1 if CONTROL else None)
J
local_ranks
conclude
