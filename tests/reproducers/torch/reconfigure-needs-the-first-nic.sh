#!/bin/bash
# I1, I4: each host has two NICs, and the first ones' link drops everything. A plain init_process_group() joins over the
# second. A handle for `_reconfigure` names only the first, so that call times out. TORCH_PYTHON must have PyTorch 2.14.
# CONTROL=1 kills the second link instead.
. "$(dirname "$0")/../lib/jobs.sh"
two_hosts
ip link add eth1 netns h1 type veth peer name eth1 netns h2 || exit 2
for n in 1 2; do
  ip -n h$n address add 10.0.1.$n/24 dev eth1 && ip -n h$n link set eth1 up || exit 2
  on h$n nft "add table inet dead; add chain inet dead in { type filter hook prerouting priority 0; };
    add rule inet dead in iifname eth${CONTROL:-0} drop" || exit 2
done
sleep 1.1
export TAKETURNS_INTERFACE=eth0,eth1
cat >job.py <<'J'
import datetime, os, sys, torch, torch.distributed as dist
from check import *
if not hasattr(dist, "_reconfigure"):
    sys.exit("this needs PyTorch 2.14")
rank, limit = int(os.environ["RANK"]), datetime.timedelta(seconds=12)
dist.init_process_group("taketurns", "file:///run/plain", world_size=2, rank=rank)
dist.barrier()
dist.destroy_process_group()
dist.init_process_group("taketurns", "file:///run/store", world_size=2, rank=rank, enable_reconfigure=True)
tell(f"handle{rank}", dist._get_reconfigure_handle())
try:
    dist._reconfigure(1, [hear(f"handle{each}").decode() for each in range(2)], timeout=limit).wait()
    verdict(False, f"rank {rank} has joined")
except RuntimeError as error:
    verdict(True, f"rank {rank}: {str(error).splitlines()[0]}")
tell(f"over{rank}"); hear(f"over{1 - rank}")
J
host_ranks
conclude
