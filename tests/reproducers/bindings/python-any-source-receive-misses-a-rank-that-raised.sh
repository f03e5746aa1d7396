#!/bin/bash
# docs/internals/groups.md: a receive from any source waits for a rank that has left. At the timeout,
# the error of every rank should name that one. The control kills the rank instead.
. "$(dirname "$0")/../lib/jobs.sh"
"$TAKETURNS" keygen >key && chmod 600 key || exit 2
cat >job.py <<'J'
import os, signal, time, taketurns
from check import *
rank, members = int(os.environ["RANK"]), [f"127.0.0.1:{port}" for port in (7000, 7001, 7002)]
endpoint = taketurns.GroupEndpoint(taketurns.Key.from_file("key"), members[rank])
try:
    with taketurns.Group(endpoint, rank, members, timeout=8) as group:
        group.barrier()
        began = time.monotonic()
        if rank == 2:
            time.sleep(0.5)
            if CONTROL: os.kill(os.getpid(), signal.SIGKILL)
            raise SystemExit(1)
        group.receive(bytearray(1), None if rank == 0 else 0)
except taketurns.Error as error:
    took = time.monotonic() - began
    verdict(took > 10 or "rank 2" not in str(error), f"rank {rank} raised after {took:.1f} s: {error}")
J
WORLD_SIZE=3 local_ranks 2>/dev/null
conclude
