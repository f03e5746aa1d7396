#!/bin/bash
# G10, and docs/collectives.md: "each rank's n-th group of a name meets the others' n-th". Two ranks make a group for each
# round, and skip a round whose sum takes over a second. Rank 1 is later for round 1 than the group's timeout. No group
# fails, and both get a sum of two rounds with no error.
# Cause: a group that was closed before its join keeps its place only for its timeout, and then vanishes unnoticed.
# In the control the timeout is long.
. "$(dirname "$0")/../lib/jobs.sh"
"$TAKETURNS" keygen >key && chmod 600 key || exit 2
cat >job.py <<'J'
import os, time, numpy, taketurns
from check import *
rank, members = int(os.environ["RANK"]), ["127.0.0.1:7000", "127.0.0.1:7001"]
endpoint = taketurns.GroupEndpoint(taketurns.Key.from_file("key"), members[rank])
for step in range(3):
    if (rank, step) == (1, 1):
        hear("opened-2")
    if (rank, step) == (0, 2):
        time.sleep(5)
    total = numpy.array([10**step])
    try:
        with taketurns.Group(endpoint, rank, members, timeout=60 if CONTROL or step == 0 else 4) as group:
            tell(f"opened-{step}")
            group.all_reduce(total, wait=False).wait(timeout=1 if step == 1 else 10)
            verdict(total[0] != 2 * 10**step, f"rank {rank}, round {step}: {10**step} + {10**step} = {total[0]}")
    except taketurns.Error as error:
        verdict(False, f"rank {rank}, round {step}: {error}")
J
local_ranks
conclude
