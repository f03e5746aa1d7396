#!/bin/bash
# A signal is never lost. SIGTERM comes while a step multiplies two matrices, and its handler calls sys.exit(). The step
# then returns, which frees the future of its sum, and the job goes on as if no signal had come. With Gloo it exits.
# Cause: the backend forgot a future in a weak reference's callback, and Python ignores an exception that is raised there.
# In the control the step asks for no future.
. "$(dirname "$0")/../lib/jobs.sh"
export WORLD_SIZE=1
cat >job.py <<'J'
import os, signal, sys, threading, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
def step(weights):
    work = dist.all_reduce(torch.ones(1), async_op=True)
    future = None if CONTROL else work.get_future()
    work.wait()
    threading.Timer(0.02, os.kill, [os.getpid(), signal.SIGTERM]).start()
    return weights @ weights
try:
    step(torch.ones(3000, 3000))
    threading.Event().wait(2)
    verdict(True, "the job went on after its handler's exit")
except SystemExit:
    verdict(False, "the job exited")
J
local_ranks
conclude
