#!/bin/bash
# G10, and docs/collectives.md: "each rank's n-th group of a name meets the others' n-th". Rank 0 is late for a round, which
# the others skip by closing their groups. All take part in the next round, whose group has the same name. Now and then it
# fails on every rank: 'rank 1 lost rank 0: stream "world/eager/1>0" ... the stream is no longer needed'.
# Likely cause: a closed group makes way for the next once its notices have met. The late rank's streams of data are
# closed only after that, and their abort reaches the next group's sender. The control numbers the groups.
. "$(dirname "$0")/../lib/jobs.sh"
"$TAKETURNS" keygen >key && chmod 600 key || exit 2
cat >job.py <<'J'
import os, time, numpy, taketurns
from concurrent.futures import ThreadPoolExecutor
from check import *
rank, members = int(os.environ["RANK"]), [f"127.0.0.1:{7000 + rank}" for rank in range(4)]
endpoint = taketurns.GroupEndpoint(taketurns.Key.from_file("key"), members[rank], shared_memory=False)
def play(job):
    for step in range(3):
        if (rank, step) == (0, 1):
            time.sleep(1.2 + job % 30 / 40)
        total = numpy.array([10**step])
        with taketurns.Group(endpoint, rank, members, name=f"job {job}" + CONTROL * f".{step}") as group:
            try:
                group.all_reduce(total, wait=False).wait(timeout=0.001 if step == 1 else 10)
                if total[0] != 4 * 10**step:
                    return f"round {step} gave {total[0]}"
            except taketurns.Error as error:
                if step != 1:
                    return f"round {step}: {error}"
errors = list(filter(None, ThreadPoolExecutor(60).map(play, range(600))))
verdict(errors, f"rank {rank}: {len(errors)} of 600 jobs failed in a round that all took part in {errors[:1]}")
J
WORLD_SIZE=4 local_ranks
conclude
