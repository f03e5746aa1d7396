#!/bin/bash
# Rank 0 receives from any source, rank 1 waits for its answer, and rank 2 leaves. Nobody can send any more, so the
# others should name rank 2 within seconds, and not at the timeout. The control names the source.
. "$(dirname "$0")/../lib/jobs.sh"
"$TAKETURNS" keygen >key && chmod 600 key || exit 2
cat >job.py <<'J'
import os, time, taketurns
from check import *
rank, members = int(os.environ["RANK"]), [f"127.0.0.1:{port}" for port in (7000, 7001, 7002)]
endpoint = taketurns.GroupEndpoint(taketurns.Key.from_file("key"), members[rank])
try:
    with taketurns.Group(endpoint, rank, members, timeout=15) as group:
        group.barrier()
        began = time.monotonic()
        if rank == 2:
            time.sleep(0.5)
            raise SystemExit(1)
        group.receive(bytearray(1), 0 if rank else 2 if CONTROL else None)
except taketurns.Error as error:
    took = time.monotonic() - began
    verdict(took > 10 or "rank 2" not in str(error), f"rank {rank} raised after {took:.1f} s: {error}")
J
WORLD_SIZE=3 local_ranks 2>/dev/null
conclude
