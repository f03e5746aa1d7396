#!/bin/bash
# A trainer broadcasts weights to three inference workers at another site, and those lose their hosts together, as spot
# machines do. The trainer is healthy and holds the only weights that count, but no call lets it go on: `shrink` fails
# with `no_quorum`, also when it names the lost ranks. It is the group's anchor.
# The control loses one worker of the three.
. "$(dirname "$0")/../lib/sites.sh"
two_sites 1 3 500e6 0.04
cat >job.py <<'PY'
import os, subprocess, sys, time
import numpy as np, taketurns

rank, lost = int(os.environ["RANK"]), [3] if os.environ["CONTROL"] else [1, 2, 3]
members = ["10.1.1.1:7000", *(f"10.2.{host}.2:7000" for host in (1, 2, 3))]
endpoint = taketurns.GroupEndpoint(taketurns.Key.of_user(), members[rank])
group = taketurns.Group(endpoint, rank, members, silence=3, timeout=20, anchor=0)
weights = np.ones(100_000, np.float32)
group.broadcast(weights, root=0)
time.sleep(0.5)
if rank in lost:
    subprocess.run("ip link set eth0 down".split(), check=True)
    os._exit(0)
try:
    group.broadcast(weights, root=0)
except (ConnectionError, TimeoutError):
    try:
        group = group.shrink(lost)
        group.broadcast(weights, root=0)
    except taketurns.Error as error:
        print(f"rank {rank}: {error}")
        sys.exit()
if rank == 0:
    open("went-on", "w").close()
PY
"$TAKETURNS" keygen >key && chmod 600 key && export TAKETURNS_KEY_FILE=$PWD/key
ranks "a1 b1 b2 b3" || exit 2
[ -e went-on ] && echo "trainers that went on: 1 of 1" && exit 0
echo "trainers that went on: 0 of 1" && exit 1
