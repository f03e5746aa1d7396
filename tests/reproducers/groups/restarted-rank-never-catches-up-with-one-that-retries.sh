#!/bin/bash
# G10, and docs/collectives.md: "a late rank's groups fail until it has caught up". Rank 0 makes a group, closes it if nobody has
# come within 2 s, and tries again. Rank 1 starts late, makes one group, and exits if that fails. Each of its starts comes while
# rank 0 is waiting in a further try. The two never meet, since each start takes just one of rank 0's closed groups.
# Cause: a group that was closed before its join keeps its place for its whole timeout, also toward a process that began
# only after that. In the control rank 0 keeps its first group. The ranks state a generation, as ranks that restart must.
. "$(dirname "$0")/../lib/jobs.sh"
"$TAKETURNS" keygen >key && chmod 600 key || exit 2
cat >job.py <<'J'
import itertools, os, sys, numpy, taketurns
from check import *
rank, members = int(os.environ["RANK"]), ["127.0.0.1:7000", "127.0.0.1:7001"]
endpoint = taketurns.GroupEndpoint(taketurns.Key.from_file("key"), members[rank])
for attempt in itertools.count():
    with taketurns.Group(endpoint, rank, members, generation=0) as group:
        tell(f"{rank}-tries-{attempt}")
        try:
            group.all_reduce(numpy.ones(1), wait=False).wait(timeout=10 if rank or CONTROL else 2)
            break
        except taketurns.Error as error:
            if rank == 1:
                sys.exit(str(error))
J
RANK=0 "$PY" job.py &
for start in 1 2 3 4 5 6; do
  [ -n "$CONTROL" ] || until [ -e "note-0-tries-$start" ]; do sleep 0.01; done
  RANK=1 "$PY" job.py && echo "good the ranks met at start $start of rank 1" >verdicts && conclude
done
echo "bad the ranks have not met after 6 starts of rank 1" >verdicts
conclude
