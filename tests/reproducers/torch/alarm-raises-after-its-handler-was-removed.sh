#!/bin/bash
# The usual time limit by SIGALRM guards a read, while a sum waits for a rank that is 10 s late. The handler is put off, and raises later, outside
# the guarded block, when the program has removed it. CONTROL=1 makes that rank 2 s late.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import signal, time, torch, torch.distributed as dist
from check import *
dist.init_process_group("taketurns")
def give_up(*_): raise TimeoutError
if dist.get_rank() == 1: hear("begun"), time.sleep(2 if CONTROL else 10)
work = dist.all_reduce(torch.ones(4), async_op=True)
if dist.get_rank() == 0:
    tell("begun")
    old = signal.signal(signal.SIGALRM, give_up)
    try:
        signal.alarm(1), time.sleep(3)
    except TimeoutError: pass
    finally:
        signal.alarm(0), signal.signal(signal.SIGALRM, old)
try:
    work.wait(), time.sleep(0.5)
    verdict(False, "nothing was raised outside the block")
except TimeoutError:
    verdict(True, "the removed handler has raised in work.wait()")
dist.destroy_process_group()
J
local_ranks
conclude
