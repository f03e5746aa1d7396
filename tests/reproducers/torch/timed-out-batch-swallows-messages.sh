#!/bin/bash
# Rank 0 takes one message from each of two workers with batch_isend_irecv, gives the wait a limit, and after a timeout
# drops the batch and posts another. One worker is late. A dropped receive that has taken a message should fail the
# group, as a lone irecv does. Instead the prompt worker's messages vanish, although its sends succeeded.
# CONTROL=1 gives the wait enough time.
. "$(dirname "$0")/../lib/jobs.sh"
export WORLD_SIZE=3
cat > job.py <<'J'
import datetime, os, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"], timeout=datetime.timedelta(seconds=10))
if (rank := dist.get_rank()) > 0:
    if rank == 2: time.sleep(1.3)
    try:
        for number in range(1, 10): dist.send(torch.tensor([number]), 0)
    except RuntimeError: pass
    hear("over"); os._exit(0)
got, end = [], time.monotonic() + 5
while len(got) < 3 and time.monotonic() < end:
    messages = torch.zeros(2, 1, dtype=torch.long)
    try:
        works = dist.batch_isend_irecv([dist.P2POp(dist.irecv, messages[n], n + 1) for n in (0, 1)])
        while works: works.pop(0).wait(datetime.timedelta(seconds=5 if CONTROL else 0.5))
        got.append(messages.flatten().tolist())
    except RuntimeError:
        works = None
        time.sleep(0.01)
verdict(got != [[n, n] for n in range(1, len(got) + 1)], f"both workers sent 1, 2, 3 and so on, and the batches that succeeded held {got}")
tell("over"); os._exit(0)
J
local_ranks
conclude
