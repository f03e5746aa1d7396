#!/bin/bash
# A parameter server receives from any rank, and one of its two workers is killed. The other waits for the server's answer.
# The silence is 20 s here. CONTROL=1 names the source of each receive.
. "$(dirname "$0")/../lib/bridge.sh"
hosts 3
export TAKETURNS_SILENCE=20s
cat > job.py <<'J'
import signal, torch
from bridge import *
join(40)
x = torch.ones(1000)
try:
    for step in range(10):
        if RANK == 0:
            for worker in (1, 2): dist.recv(x, worker if CONTROL else None)
            for worker in (1, 2): dist.send(x, worker)
            continue
        if RANK == 2 and step == 5: mark("killed", time.time()); os.kill(os.getpid(), signal.SIGKILL)
        dist.send(x, 0); dist.recv(x, 0)
except RuntimeError as error:
    if RANK == 0: say(error); mark("late", round(time.time() - float(open("killed").read())))
J
start_ranks; wait_for_ranks
[ -e late ] || { echo "the server saw no error"; exit 1; }
echo "the server raised $(cat late) s after the kill"
[ "$(cat late)" -le 5 ]
