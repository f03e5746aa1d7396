#!/bin/bash
# Two ranks make a group with default options for each round, and sum the round's number. Rank 1 is killed between
# rounds 2 and 3, and its launcher starts it again from the top. Its first group meets rank 0's third, and both get the sum
# of two different rounds. Neither rank ever sees an error. CONTROL=1 leaves the kill out.
. "$(dirname "$0")/../lib/releases.sh"
cat >job.py <<'J'
import array, os, signal, sys, taketurns
from check import *
rank, members = int(sys.argv[1]), ["127.0.0.1:7000", "127.0.0.1:7001"]
endpoint = taketurns.GroupEndpoint(taketurns.Key.from_file("key"), members[rank])
for number in (1, 2, 3):
    if number == 3 and sys.argv[2:] == ["dies"] and not CONTROL:
        os.kill(os.getpid(), signal.SIGKILL)
    total = array.array("q", [number])
    try:
        with taketurns.Group(endpoint, rank, members, timeout=30) as group:
            group.all_reduce(total)
    except taketurns.Error as error:
        sys.exit(verdict(CONTROL, f"rank {rank} failed in round {number}: {error}"))
    if total[0] != 2 * number:
        sys.exit(verdict(True, f"rank {rank} got the sum {total[0]} in round {number}, with no error; it must be {2 * number}"))
verdict(False, f"rank {rank} got three right sums")
J
new job.py 0 &
{ new job.py 1 dies || new job.py 1; } 2>/dev/null
wait
conclude
