#!/bin/bash
# P1, P12: a multiprocessing pool replaces a worker, from its own thread, while the main thread is in all_gather_object. The
# child inherits the hold on signal handlers, which nothing there ends. So it never runs one, and its task's time limit by
# SIGALRM is lost. A backward() after a DDP hook was registered holds them too. BACKEND=gloo is right. CONTROL=1 waits in a barrier.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import multiprocessing, os, signal, time, torch.distributed as dist
from check import *
def give_up(*_): raise TimeoutError
def limited_task():
    start = time.monotonic()
    signal.signal(signal.SIGALRM, give_up)
    signal.alarm(1)
    try: time.sleep(8)
    except TimeoutError: pass
    return time.monotonic() - start
def meet(): dist.barrier() if CONTROL else dist.all_gather_object([None] * 2, "scores")
dist.init_process_group(os.environ["BACKEND"])
dist.barrier()
if dist.get_rank() == 0:
    with multiprocessing.get_context("fork").Pool(1, maxtasksperchild=1) as pool:
        pool.apply_async(time.sleep, [1])
        meet()
        took = pool.apply(limited_task)
    verdict(took > 6, f"a task with an alarm after 1 s ran for {took:.1f} s")
else:
    time.sleep(4)
    meet()
dist.barrier()
dist.destroy_process_group()
J
local_ranks
conclude
