#!/bin/bash
# The two hosts of site 1 each have a public and a private interface, as rented servers do. A third host is elsewhere. As sites.md says,
# site 1 gives host 0's private address as MASTER_ADDR, and the other its public one. The join fails, although all public addresses
# reach each other. CONTROL=1 gives the public address everywhere. HOSTS=2 leaves out host 0's neighbour.
. "$(dirname "$0")/../lib/jobs.sh"
unset GLOO_SOCKET_IFNAME
export TAKETURNS_SILENCE=8s WORLD_SIZE=${HOSTS:-3}
ip link add internet up type bridge || exit 2
for n in 0 1 2; do
  ip netns add h$n && ip link add to$n up master internet type veth peer name eth0 netns h$n &&
    on h$n sh -ec "ip link set lo up; ip link set eth0 up; ip address add 198.18.0.$((n + 1))/24 dev eth0" || exit 2
done
ip link add eth1 netns h0 type veth peer name eth1 netns h2 || exit 2
for n in 0 2; do on h$n sh -ec "ip link set eth1 up; ip address add 10.0.0.$((n + 1))/24 dev eth1" || exit 2; done
sleep 1.2
cat >job.py <<'J'
import datetime, os, torch, torch.distributed as dist
from check import *
rank = os.environ["RANK"]
os.environ["MASTER_ADDR"] = "198.18.0.1" if rank == "1" or CONTROL else "10.0.0.1"
try:
    dist.init_process_group("taketurns", timeout=datetime.timedelta(seconds=30))
    dist.all_reduce(total := torch.ones(1))
    verdict(total.item() != dist.get_world_size(), f"rank {rank} has joined")
except (RuntimeError, ValueError) as error:
    verdict(True, f"rank {rank} failed: {error}")
J
for ((n = 0; n < WORLD_SIZE; ++n)); do RANK=$n on h$n "$PY" job.py & done
wait
conclude
