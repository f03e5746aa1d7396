#!/bin/bash
# Two clouds use the same private range, and name each host after its private address. The backend takes two hosts with the
# same name and address for one, so it finds no public addresses, and the join fails. The control gives them different names.
. "$(dirname "$0")/../lib/sites.sh"
unset GLOO_SOCKET_IFNAME
ip netns add user-ra && ip netns add user-rb && ip link add wan netns user-ra type veth peer name wan netns user-rb || exit 2
number=0
for site in a b; do
  ((++number))
  on r$site sh -ec "ip link add br0 up type bridge; ip address add 10.0.0.254/24 dev br0; echo 1 >/proc/sys/net/ipv4/ip_forward
    ip address add 192.0.2.$number/24 dev wan; ip link set wan up; ip route add 198.18.0.0/16 via 192.0.2.$((3 - number))" &&
    on r$site nft "add table ip cloud; add chain ip cloud out { type nat hook postrouting priority 100; };
      add chain ip cloud in { type nat hook prerouting priority -100; }" || exit 2
  for host in 1 2; do
    ip netns add user-$site$host && ip link add eth0 netns user-$site$host type veth peer name h$host netns user-r$site &&
      ip -n user-r$site link set h$host master br0 up && on $site$host sh -ec "ip link set lo up; ip link set eth0 up
      ip address add 10.0.0.$host/24 dev eth0; ip route add default via 10.0.0.254" &&
      on r$site nft "add rule ip cloud out oifname wan ip saddr 10.0.0.$host snat to 198.18.$host.$number;
        add rule ip cloud in iifname wan ip daddr 198.18.$host.$number dnat to 10.0.0.$host" || exit 2
  done
done
sleep 1.1 # An interface takes up to a second to count as running.
cat >job.py <<'PY'
import os, socket
from datetime import timedelta
import torch, torch.distributed as dist

if not os.environ["CONTROL"]:
    socket.sethostname(f"ip-10-0-0-{socket.gethostname()[1]}")
dist.init_process_group("taketurns", timeout=timedelta(seconds=30))
dist.all_to_all_single(parts := torch.zeros(4, 50_000), torch.full((4, 50_000), float(dist.get_rank())))
assert parts.mean(1).tolist() == [0, 1, 2, 3]
open(f"done-{dist.get_rank()}", "w").close()
dist.destroy_process_group()
PY
"$TAKETURNS" keygen >key && chmod 600 key && export TAKETURNS_KEY_FILE=$PWD/key
STORE_FOR_A=10.0.0.1 STORE_FOR_B=198.18.1.1 ranks "a1 b1 a2 b2"
count=$(find . -name 'done-*' | wc -l)
echo "ranks that finished: $count of 4"
[ "$count" = 4 ]
