#!/bin/bash
# Rank 0 polls an irecv 200 times with a limit of 5 ms, and then waits for it with no limit. The message never comes.
# That last wait should end at the group's timeout of 5 s. CONTROL=1 does not poll.
. "$(dirname "$0")/../lib/bridge.sh"
hosts 2
cat > job.py <<'J'
import contextlib, threading, torch
from bridge import *
mark(f"started{RANK}"); wait_for_file(f"started{1 - RANK}")
join(5)
if RANK == 0:
    work = dist.irecv(torch.zeros(1), 1)
    for poll in range(0 if CONTROL else 200):
        with contextlib.suppress(RuntimeError): work.wait(datetime.timedelta(milliseconds=5))
    def give_up(): mark("waited", 25); os._exit(0)
    timer = threading.Timer(25, give_up); timer.start(); start = time.time()
    with contextlib.suppress(RuntimeError): work.wait()
    timer.cancel(); mark("waited", round(time.time() - start))
wait_for_file("waited")
J
start_ranks; wait_for_ranks
echo "the wait lasted $(cat waited) s, with a timeout of 5 s (the script gives up at 25)"
[ "$(cat waited)" -le 8 ]
