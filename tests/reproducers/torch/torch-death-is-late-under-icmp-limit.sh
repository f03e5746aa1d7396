#!/bin/bash
# Eight jobs each have rank 0 on one host and rank 1 on another, and the second host's ranks are all killed.
# Each survivor should raise in about 2 s. The control turns off the kernel's default limit on ICMP errors.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
two_hosts
[ -z "$CONTROL" ] || on h2 sysctl -qw net.ipv4.icmp_ratemask=0 || exit 2
cat > job.py <<'J'
import datetime, os, signal, time, torch, torch.distributed as dist
from check import *
JOBS, rank, children = 8, int(os.environ["RANK"]), []
for job in range(JOBS):
    if child := os.fork(): children.append(child); continue
    os.environ["MASTER_PORT"] = str(29500 + job)
    dist.init_process_group(os.environ["BACKEND"], timeout=datetime.timedelta(seconds=25))
    dist.all_reduce(torch.ones(1)); tell(f"ready{rank}-{job}")
    if rank == 1: time.sleep(60)
    try: dist.all_reduce(torch.ones(1))
    except RuntimeError: tell(f"raised{job}", time.monotonic())
    hear("over"); os._exit(0)
if rank == 1:
    for job in range(JOBS): hear(f"ready0-{job}"); hear(f"ready1-{job}")
    time.sleep(1); killed = time.monotonic()
    for child in children: os.kill(child, signal.SIGKILL)
    took = sorted(round(float(hear(f"raised{job}")) - killed, 1) for job in range(JOBS))
    verdict(took[-1] > 3, f"the survivors raised after {took} s"); tell("over")
hear("over")
J
host_ranks
conclude
