#!/bin/bash
# Rank 1 already uses a store of its own on localhost, as an inference engine does, with the usual port 29500. It then joins a job
# whose store is on another host, at that same port. CONTROL=1 gives its own store another port.
. "$(dirname "$0")/../lib/bridge.sh"
hosts 2
export TAKETURNS_SILENCE=5s
printf '127.0.0.1 localhost\n10.0.0.1 h0\n10.0.0.2 h1\n' > hosts && mount --bind hosts /etc/hosts || exit 2
cat > job.py <<'J'
import ctypes, socket, sys, torch, warnings
from bridge import *
warnings.simplefilter("ignore")
assert ctypes.CDLL(None).unshare(0x04000000) == 0  # CLONE_NEWUTS gives each host its own name.
socket.sethostname(f"h{RANK}")
if RANK == 1: engine = dist.TCPStore("127.0.0.1", 29501 if CONTROL else 29500, 1, is_master=True)
try:
    join(20)
    x = torch.ones(1); dist.all_reduce(x); assert x == 2
except RuntimeError as error:
    say(error); sys.exit(1)
J
start_ranks; wait_for_ranks
echo "$FAILED of 2 ranks could not join"
[ $FAILED = 0 ]
