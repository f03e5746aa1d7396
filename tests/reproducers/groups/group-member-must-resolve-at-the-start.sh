#!/bin/bash
# A group's members are resolved only once, when it is made. Rank 1's name gets its address only when rank 1 starts, as
# a pod's does, a second after rank 0. Rank 0 fails at once, although ranks may start within the timeout of each other,
# and a sender's peer need not resolve yet. The control gives the name its address from the start.
. "$(dirname "$0")/../lib/jobs.sh"
"$TAKETURNS" keygen >key || exit 2
cat >job.py <<'J'
import os, time, taketurns as tt
from check import *
rank, members = int(os.environ["RANK"]), ["worker0:7000", "worker1:7000"]
if rank == 1: hear("starting", 10); time.sleep(1)
with open("hosts", "a") as hosts:
    hosts.writelines(f"127.0.0.{2 + n} worker{n}\n" for n in range(2) if n == rank or CONTROL)
endpoint = tt.GroupEndpoint(tt.Key.from_file("key"), members[rank])
tell("starting")
try:
    with tt.Group(endpoint, rank, members, timeout=5) as group: group.barrier()
    verdict(False, f"rank {rank} joined")
except tt.Error as error: verdict(True, f"rank {rank}: {type(error).__name__}: {error}")
J
touch hosts && mount --bind hosts /etc/hosts || exit 2
local_ranks
conclude
