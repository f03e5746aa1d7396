#!/bin/bash
# P8, C11: a handler runs "never while data is moving", so it may save a checkpoint. Two ranks swap their weights with
# batch_isend_irecv, and wait for the works in order. A signal comes half way, and its handler sees torn weights.
# Cause: Operation::progress() of a send or receive does not count the group's other operations, and hold() of a send
# holds nothing. In the control the receive is waited for first.
. "$(dirname "$0")/../lib/jobs.sh"
two_hosts
for host in h1 h2; do on $host tc qdisc add dev eth0 root tbf rate 100mbit burst 64k latency 20ms || exit 2; done
cat >job.py <<'J'
import os, signal, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank = dist.get_rank()
mine, weights, seen = torch.ones(8 << 20), torch.zeros(8 << 20), []
signal.signal(signal.SIGALRM, lambda *_: seen.append(weights.mean().item()))
dist.barrier()
signal.setitimer(signal.ITIMER_REAL, 1)
works = dist.batch_isend_irecv([dist.P2POp(dist.isend, mine, 1 - rank), dist.P2POp(dist.irecv, weights, 1 - rank)])
for work in reversed(works) if CONTROL else works: work.wait()
while not seen: time.sleep(0.05)
verdict(seen[0] not in (0, 1), f"rank {rank}: the handler saw {seen[0]:.0%} of the new weights")
dist.destroy_process_group()
J
RANK=1 on h2 "$PY" job.py &
RANK=0 on h1 "$PY" job.py
wait
conclude
