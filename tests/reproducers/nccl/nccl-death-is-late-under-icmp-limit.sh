#!/bin/bash
# Eight ranks on one host each wait for a slice from a rank on another host, and those eight are killed.
# Each request should fail within 2 s. The control turns off the kernel's default limit on ICMP errors.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
two_hosts
[ -z "$CONTROL" ] || on h2 sysctl -qw net.ipv4.icmp_ratemask=0 || exit 2
cat > job.py <<'J'
import os, signal, time
from check import *
RANKS, host, children = 8, int(os.environ["RANK"]), []
for rank in range(RANKS):
    if child := os.fork(): children.append(child); continue
    from proxy import *
    communicator = Communicator()
    listener = communicator.listen(f"handle{host}-{rank}")
    sender, receiver = communicator.connect(f"handle{1 - host}-{rank}"), communicator.accept(listener)
    request = receiver.receive(receiver.register(4096)); tell(f"ready{host}-{rank}")
    try: finish(request, 40)
    except (NetError, TimeoutError): tell(f"failed{rank}", time.monotonic())
    hear("over"); os._exit(0)
if host == 1:
    for rank in range(RANKS): hear(f"ready0-{rank}"); hear(f"ready1-{rank}")
    time.sleep(1); killed = time.monotonic()
    for child in children: os.kill(child, signal.SIGKILL)
    took = sorted(round(float(hear(f"failed{rank}")) - killed, 1) for rank in range(RANKS))
    verdict(took[-1] > 2.5, f"the survivors' requests failed after {took} s"); tell("over")
hear("over")
J
TAKETURNS_SILENCE=25s host_ranks
conclude
