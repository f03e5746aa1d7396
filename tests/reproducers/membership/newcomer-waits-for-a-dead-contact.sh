#!/bin/bash
# A newcomer waits in join, and the one member that it asks is killed. The survivors shrink and then try to grow. The
# newcomer should be taken in, or learn of the death, but it waits out its timeout: 30 minutes by default in PyTorch.
# In the control, another member is killed.
. "$(dirname "$0")/../lib/jobs.sh"
export WORLD_SIZE=4
cat > job.py <<'J'
import contextlib, os, time, taketurns
from check import *
rank, addresses = int(os.environ["RANK"]), [f"127.0.0.1:{27000 + n}" for n in range(4)]
endpoint, limits = taketurns.GroupEndpoint(taketurns.Key.of_user(), addresses[rank]), {"timeout": 20, "silence": 3}
if rank == 3:
    hear("joined")
    try: outcome = f"a group of {taketurns.Group.join(endpoint, addresses[2], **limits).size}"
    except taketurns.Error as error: outcome = error
    took = time.monotonic() - float(hear("killed"))
    verdict(took > 10, f"join ended {took:.1f} s after the kill, under a silence of 3 s, with: {outcome}")
    tell("over"); os._exit(0)
group = taketurns.Group(endpoint, rank, addresses[:3], **limits)
group.barrier()
tell("joined")
while rank == 2 and not group.newcomers_waiting: time.sleep(0.05)
group.barrier()
time.sleep(1)
if rank == (1 if CONTROL else 2): tell("killed", time.monotonic()); os._exit(1)
with contextlib.suppress(taketurns.Error):
    group = group.shrink()
    group = group.grow(1, patience=8)
hear("over"); os._exit(0)
J
local_ranks
conclude
