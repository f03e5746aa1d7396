#!/bin/bash
# G10, and docs/collectives.md: a rank that closes a group while others "have yet to make it, goes on telling them", and
# "its next group of that name waits until they have been told". Two ranks make a group for each round, and skip a round
# whose sum takes over a second. Rank 1 is late for round 1. Rank 0's next group joins the one that rank 1 makes for
# round 1, so both get a sum of two rounds with no error. A round that makes no call at all shifts the groups as well.
# The control numbers the groups.
. "$(dirname "$0")/../lib/jobs.sh"
"$TAKETURNS" keygen >key && chmod 600 key || exit 2
cat >job.py <<'J'
import os, numpy, taketurns
from check import *
rank, members = int(os.environ["RANK"]), ["127.0.0.1:7000", "127.0.0.1:7001"]
endpoint = taketurns.GroupEndpoint(taketurns.Key.from_file("key"), members[rank])
for step in range(3):
    if (rank, step) == (1, 1):
        hear("opened-2")
    total = numpy.array([10**step])
    with taketurns.Group(endpoint, rank, members, name=str(step) if CONTROL else "world") as group:
        tell(f"opened-{step}")
        try:
            group.all_reduce(total, wait=False).wait(timeout=1 if step == 1 else 5)
            verdict(total[0] != 2 * 10**step, f"rank {rank}, round {step}: {10**step} + {10**step} = {total[0]}")
        except taketurns.Error as error:
            verdict(step != 1, f"rank {rank}, round {step}: {error}")
J
local_ranks
conclude
