#!/bin/bash
# Host 0 is behind NAT that lets in only the store's port. Host 1 has a public address and RANKS ranks (2).
# The NAT changes source ports. The ranks are refused as "of different jobs". CONTROL=1: it keeps them.
LIMIT=100
. "$(dirname "$0")/../lib/jobs.sh"
unset GLOO_SOCKET_IFNAME
export TAKETURNS_SILENCE=8s WORLD_SIZE=$((${RANKS:-2} + 1)) TAKETURNS_PORTS=20000-20999
[ "${CONTROL:-0}" = 1 ] && NAT=
sysctl -qw net.ipv4.ip_forward=1
host() { ip netns add "$1" && ip link add to"$1" up type veth peer name eth0 netns "$1" && ip address add "$3"/24 dev to"$1" &&
  on "$1" sh -ec "ip link set lo up; ip link set eth0 up; ip address add $2/24 dev eth0" || exit 2; }
host h0 10.0.0.1 10.0.0.254; on h0 ip route add default via 10.0.0.254
host h1 198.18.0.2 198.18.0.1
nft "add table ip n; add chain ip n pre { type nat hook prerouting priority -100; }; add chain ip n post { type nat hook postrouting priority 100; };
  add chain ip n in { type filter hook input priority 0; }; add rule ip n in iifname toh1 drop;
  add rule ip n pre iifname toh1 tcp dport 29500 dnat to 10.0.0.1; add rule ip n post oifname toh1 masquerade ${NAT-random}" || exit 2

sleep 1.2
cat >job.py <<'J'
import datetime, os, time, torch, torch.distributed as dist
from check import *
rank, began = os.environ["RANK"], time.time()
try:
    dist.init_process_group("taketurns", timeout=datetime.timedelta(seconds=50))
    dist.all_reduce(total := torch.ones(1 << 18))
    verdict(total[-1].item() != dist.get_world_size(), f"rank {rank} has joined and summed in {time.time() - began:.1f} s")
except (RuntimeError, ValueError) as error:
    verdict(True, f"rank {rank} failed: {str(error)[:300]}")
J
MASTER_ADDR=10.0.0.1 RANK=0 on h0 env ${STATE_0:+TAKETURNS_ADDRESS=198.18.0.1} "$PY" job.py &
for ((n = 1; n < WORLD_SIZE; ++n)); do MASTER_ADDR=198.18.0.1 RANK=$n on h1 env ${STATED:+TAKETURNS_ADDRESS=198.18.0.2} "$PY" job.py & done
wait
conclude
