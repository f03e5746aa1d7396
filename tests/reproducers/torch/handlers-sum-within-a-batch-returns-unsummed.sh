#!/bin/bash
# A job with one thread only exchanges messages, by batch_isend_irecv, and a signal's handler makes its only collectives, as
# one that saves a checkpoint would. If the signal comes while a batch is being posted, the handler's blocking all_reduce
# returns at once with no error, and its tensor is not summed. BACKEND=gloo gives right sums. CONTROL=1 posts them one by one.
. "$(dirname "$0")/../lib/bridge.sh"
hosts 2
cat > job.py <<'J'
import signal, torch
from bridge import *
join(20)
sums = []

def save(*_):
    total = torch.ones(1)
    dist.all_reduce(total)
    sums.append(total.item())

signal.signal(signal.SIGALRM, save)
for step in range(10):
    messages = [dist.P2POp(call, torch.ones(100), 1 - RANK) for call in (dist.isend, dist.irecv) * 100]
    signal.setitimer(signal.ITIMER_REAL, 0.0005)
    for work in [each.op(each.tensor, each.peer) for each in messages] if CONTROL else dist.batch_isend_irecv(messages):
        work.wait()
    while len(sums) <= step: time.sleep(0.001)
mark(f"wrong{RANK}", 10 - sums.count(2))
dist.barrier(); dist.destroy_process_group()
J
start_ranks; wait_for_ranks
{ [ -e wrong0 ] && [ -e wrong1 ]; } || { echo "the job did not finish"; exit 1; }
wrong=$(($(cat wrong0) + $(cat wrong1)))
echo "$wrong of 20 blocking sums did not give their result"
[ "$wrong" = 0 ]
