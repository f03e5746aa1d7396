#!/bin/bash
# P8, P9: Ctrl-C raises within 50 ms, and an irecv times out in a wait. Rank 0 waits for an irecv's future with
# torch.futures.wait_all(), with a timeout of 4 s, and rank 2 does so until Ctrl-C. Both hang until rank 1 exits.
# Cause: callbacks.py gives a collected future an empty Source, so its wait() is PyTorch's bare one.
# In the control they call the future's own wait().
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, signal, threading, time, torch, torch.distributed as dist
from check import *
signal.signal(signal.SIGINT, signal.default_int_handler)
dist.init_process_group(os.environ["BACKEND"])
rank = dist.get_rank()
groups = {0: dist.new_group([0, 1], timeout=datetime.timedelta(seconds=4)), 2: dist.new_group([1, 2])}
dist.barrier()
began = time.monotonic()
if rank == 1: time.sleep(12)
else:
    future = dist.irecv(torch.ones(1), 1, group=groups[rank]).get_future()
    if rank == 2: threading.Timer(4, os.kill, [os.getpid(), signal.SIGINT]).start()
    try:
        try: future.wait() if CONTROL else torch.futures.wait_all([future])
        except RuntimeError: time.sleep(0.01)
    except KeyboardInterrupt: pass
    waited = time.monotonic() - began
    verdict(waited > 8, f"{'Ctrl-C' if rank else 'the timeout'} came at 4 s, and the wait ended after {waited:.1f} s")
J
WORLD_SIZE=3 local_ranks
conclude
