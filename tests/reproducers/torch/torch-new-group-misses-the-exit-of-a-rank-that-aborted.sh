#!/bin/bash
# P7, P8: a rank that exits "is noticed at once", and "a death ends new_group". Rank 1 gets Ctrl-C in a call of the default
# group, which aborts that, and exits. Rank 0 is in new_group(), and waits there for the whole timeout, which is 30 minutes
# by default. A handler of SIGTERM that exits has the same effect, also in the last moments of a collective.
# Cause: the join asks the default group only who has died or left, and a group that has failed learns of neither.
# In the control rank 1 gets Ctrl-C outside any call.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, signal, sys, threading, time, torch, torch.distributed as dist
from check import *
signal.signal(signal.SIGINT, signal.default_int_handler)
dist.init_process_group("taketurns")
dist.barrier()
if dist.get_rank() == 1:
    threading.Timer(1, os.kill, [os.getpid(), signal.SIGINT]).start()
    try:
        time.sleep(5) if CONTROL else dist.recv(torch.zeros(1), 0)
    except KeyboardInterrupt:
        sys.exit(1)
start = time.monotonic()
try:
    dist.new_group(timeout=datetime.timedelta(seconds=20))
except RuntimeError as error:
    waited = time.monotonic() - start
    verdict(waited > 15, f"rank 0 raised after {waited:.1f} s: {error}")
J
local_ranks
conclude
