#!/bin/bash
# A user stops rank 0 with torch.distributed.breakpoint(), and continues 12 s later. That call raises every group's timeout
# to an hour, so that the other ranks wait. The job's own timeout is 6 s. CONTROL=1 continues after 1 s.
. "$(dirname "$0")/../lib/bridge.sh"
hosts 2
cat > job.py <<'J'
import sys, threading, torch, warnings
from bridge import *
warnings.simplefilter("ignore")
if RANK == 0:  # The debugger reads the user's "continue" from standard input.
    keys, keyboard = os.pipe(); os.dup2(keys, 0); sys.stdout = open(os.devnull, "w")
mark(f"started{RANK}"); wait_for_file(f"started{1 - RANK}")
join(6)
dist.barrier()
if RANK == 0: threading.Timer(1 if CONTROL else 12, os.write, [keyboard, b"continue\n"]).start()
try:
    dist.breakpoint(0)
    x = torch.ones(1); dist.all_reduce(x); assert x == 2
except RuntimeError as error:
    say(error); sys.exit(1)
J
start_ranks; wait_for_ranks
echo "$FAILED of 2 ranks failed"
[ $FAILED = 0 ]
