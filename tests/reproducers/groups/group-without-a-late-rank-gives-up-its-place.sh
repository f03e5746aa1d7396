#!/bin/bash
# G10, and docs/collectives.md: "each rank's n-th group of a name meets the others' n-th". Rank 2 is late for round 0. The
# others close that group, do round 1 in a group of the same name without rank 2, and list it again for round 2. That group
# joins the one that rank 2 makes for round 0, so all get a sum of two rounds with no error.
# The control numbers the groups.
. "$(dirname "$0")/../lib/jobs.sh"
"$TAKETURNS" keygen >key && chmod 600 key || exit 2
cat >job.py <<'J'
import os, numpy, taketurns
from check import *
rank, everybody = int(os.environ["RANK"]), ["127.0.0.1:7000", "127.0.0.1:7001", "127.0.0.1:7002"]
endpoint = taketurns.GroupEndpoint(taketurns.Key.from_file("key"), everybody[rank])
if rank == 2:
    hear("opened-2")
for step, members in enumerate([everybody, everybody[:2], everybody]):
    if rank >= len(members):
        continue
    total = numpy.array([10**step])
    with taketurns.Group(endpoint, rank, members, name=str(step) if CONTROL else "world") as group:
        tell(f"opened-{step}")
        try:
            group.all_reduce(total, wait=False).wait(timeout=8 if step else 1)
            verdict(total[0] != len(members) * 10**step, f"rank {rank}, round {step}: {len(members)} x {10**step} = {total[0]}")
        except taketurns.Error as error:
            verdict(False, f"rank {rank}, round {step}: {error}")
J
WORLD_SIZE=3 local_ranks
conclude
