#!/bin/bash
# A receiver gives each irecv a limit, and after a timeout drops that work and posts another. It should then get every
# message in order, or an error that lasts, as with Gloo (BACKEND=gloo). In the control no wait times out.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
cat > job.py <<'J'
import datetime, os, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"], timeout=datetime.timedelta(seconds=10))
COUNT = 6
if dist.get_rank() == 1:
    time.sleep(1.2)
    try:
        for number in range(1, COUNT + 1): dist.send(torch.tensor([number]), 0)
        tell("sent")
    except RuntimeError: pass
    hear("over"); os._exit(0)
got, end = [], time.monotonic() + 6
while COUNT not in got and time.monotonic() < end:
    try: dist.irecv(message := torch.tensor([0]), 1).wait(datetime.timedelta(seconds=5 if CONTROL else 0.5)); got.append(message.item())
    except RuntimeError: time.sleep(0.01)
time.sleep(0.2)
verdict(got != list(range(1, len(got) + 1)) or (was_told("sent") and len(got) < COUNT), f"the receiver got {got}, and the sender's {COUNT} sends {'succeeded' if was_told('sent') else 'did not all succeed'}")
tell("over"); os._exit(0)
J
local_ranks
conclude
