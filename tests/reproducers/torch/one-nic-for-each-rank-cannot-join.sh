#!/bin/bash
# Two hosts have two NICs and two ranks each, and each rank names its own interface, as deploying.md advises. The hosts filter
# by reverse path strictly, as Red Hat's do by default. It tries a subnet for each NIC, and then one subnet for both.
# CONTROL=1 makes the filter loose.
. "$(dirname "$0")/../lib/bridge.sh"
export TAKETURNS_SILENCE=5s
cat > job.py <<'J'
import sys, torch, warnings
from bridge import *
warnings.simplefilter("ignore")
os.environ["TAKETURNS_INTERFACE"] = os.environ["GLOO_SOCKET_IFNAME"] = f"eth{RANK % 2}"
try:
    join(20)
    x = torch.ones(3_000_000); dist.all_reduce(x); assert x.eq(4).all()
    dist.barrier()
except RuntimeError as error:
    RANK or say(error); sys.exit(1)
J
broken=0
for layout in "rail 10.0.1" "switch 10.0.0"; do
  read -r bridge subnet <<< "$layout"
  hosts 2; export WORLD_SIZE=4
  ip link add rail up type bridge || exit 2
  for n in 0 1; do
    ip link add second-h$n up master "$bridge" type veth peer name eth1 netns h$n && ip -n h$n address add "$subnet.1$n/24" dev eth1 &&
      ip -n h$n link set eth1 up && ip netns exec h$n sysctl -qw net.ipv4.conf.all.rp_filter="$([ "${CONTROL:-0}" = 0 ] && echo 1 || echo 2)" || exit 2
  done
  start_ranks; wait_for_ranks
  [ $FAILED = 0 ] || broken=$((broken + 1))
  for link in to-h0 to-h1 second-h0 second-h1 switch rail; do ip link delete $link; done; ip -all netns delete
done
echo "the job failed in $broken of 2 layouts"
[ $broken = 0 ]
