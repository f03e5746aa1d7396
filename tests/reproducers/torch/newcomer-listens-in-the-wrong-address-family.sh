#!/bin/bash
# All hosts have IPv6 and name their interface, and all but one also have IPv4, so the job settles on IPv6. A newcomer gets an
# IPv6 address to join by, but listens on its interface's IPv4 address, and never reaches the job. CONTROL=1 takes the IPv4
# address from the newcomer's host.
. "$(dirname "$0")/../lib/bridge.sh"
hosts 3; WORLD_SIZE=2; HOSTS=2; MASTER_ADDR=fd00::1
for n in 0 1 2; do ip -n h$n address add fd00::$((n + 1))/64 dev eth0 nodad || exit 2; done
for n in 1 ${CONTROL:+2}; do ip -n "h$n" address del 10.0.0.$((n + 1))/24 dev eth0 || exit 2; done
cat > job.py <<'J'
import sys, torch
from bridge import *
from taketurns_torch import elastic
try:
    if "new" in sys.argv:
        wait_for_file("published"); mark("joining")
        elastic.join(open("address").read(), timeout=datetime.timedelta(seconds=15))
    else:
        join(60)
        if RANK == 0: mark("address", elastic.address()); mark("published")
        wait_for_file("joining")
        elastic.grow(1, patience=datetime.timedelta(seconds=12))
    x = torch.ones(1); dist.all_reduce(x)
    if dist.get_rank() == 0: mark("size", int(x))
except RuntimeError as error:
    say(error)
J
RANK=2 ip netns exec h2 "$PY" job.py new & newcomer=$!
start_ranks; wait_for_ranks; wait $newcomer
[ -e size ] || { echo "the job did not run"; exit 2; }
echo "the job has $(cat size) of 3 ranks"
[ "$(cat size)" = 3 ]
