#!/bin/bash
# A rank waits for the Operation of a receive, and an alarm's handler raises TimeoutError. The handler is put off until
# the message has come, and then raises from wait(). The program drops the Operation and receives again. It should get
# every message, or the group should fail, as it does after a blocking receive. CONTROL=1 uses that blocking receive.
. "$(dirname "$0")/../lib/jobs.sh"
cat > job.py <<'J'
import contextlib, os, signal, time, taketurns
from check import *
rank, members = int(os.environ["RANK"]), ["127.0.0.1:27000", "127.0.0.1:27001"]
group = taketurns.Group(taketurns.GroupEndpoint(taketurns.Key.of_user(), members[rank]), rank, members, timeout=10)
group.barrier()
if rank == 1:
    time.sleep(1)
    with contextlib.suppress(taketurns.Error):
        for number in range(1, 5): group.send(bytes([number]), 0)
    hear("over"); os._exit(0)

def time_out(*_): raise TimeoutError

got = []
signal.signal(signal.SIGALRM, time_out)
signal.setitimer(signal.ITIMER_REAL, 0.3)
while len(got) < 3:
    try:
        group.receive(message := bytearray(1), 1, wait=bool(CONTROL)).wait()
        got.append(message[0])
    except taketurns.Error: break
    except TimeoutError: pass
verdict(got != [1, 2, 3] and not group.error, f"the receiver got {got}, and the group's error is {group.error}")
tell("over"); os._exit(0)
J
local_ranks
conclude
