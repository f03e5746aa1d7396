#!/bin/bash
# G10. Rank 0's group of round 1 times out, since rank 1 is late, and rank 0 goes on to round 2 under the same name. Rank 1
# then comes for round 1, and both get a sum of two rounds with no error. In the control each round has its own name.
. "$(dirname "$0")/../lib/jobs.sh"
"$TAKETURNS" keygen >key && chmod 600 key || exit 2
cat >job.py <<'J'
import os, numpy, taketurns
from check import *
rank, members = int(os.environ["RANK"]), ["127.0.0.1:7000", "127.0.0.1:7001"]
endpoint = taketurns.GroupEndpoint(taketurns.Key.from_file("key"), members[rank])
if rank == 1:
    hear("opened-2")
for step in (1, 2):
    total = numpy.array([10**step])
    try:
        with taketurns.Group(endpoint, rank, members, name=f"round-{step * CONTROL}", timeout=3) as group:
            tell(f"opened-{step}")
            group.all_reduce(total)
            verdict(total[0] != 2 * 10**step, f"rank {rank}, round {step}: {10**step} + {10**step} = {total[0]}")
    except taketurns.Error as error:
        verdict(False, f"rank {rank}, round {step}: {error}")
J
local_ranks
conclude
