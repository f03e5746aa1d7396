#!/bin/bash
# Two sites behind NAT join a PyTorch job as sites.md says, with no TAKETURNS_ADDRESS. Rank 0 is paused for 5 s, from the moment at
# which rank 1 sends its first datagram. The silence is 15 s and the timeout 40 s, yet the join fails on both ranks.
# FAULT=cut cuts the sites apart instead. CONTROL=1 has the same fault, but states the addresses.
export LIMIT=80
. "$(dirname "$0")/../lib/clouds.sh"
unset GLOO_SOCKET_IFNAME NCCL_SOCKET_IFNAME
export TAKETURNS_SILENCE=15s
site 1 1 1 && site 2 2 1
on h2.1 nft "add table ip seen; add chain ip seen out { type filter hook output priority 0; };
  add rule ip seen out udp dport != 53 counter" || exit 2
cat >job.py <<'J'
import datetime, os, time, torch, torch.distributed as dist
from check import *
rank = os.environ["RANK"]
os.environ["MASTER_ADDR"] = "10.1.0.1" if rank == "0" else "198.18.1.1"
tell(f"pid{rank}", os.getpid())
start = time.monotonic()
try:
    dist.init_process_group("taketurns", timeout=datetime.timedelta(seconds=40))
    dist.all_reduce(total := torch.ones(1))
    verdict(total.item() != 2, f"rank {rank} joined after {time.monotonic() - start:.0f} s")
except RuntimeError as error:
    verdict(True, f"rank {rank} failed after {time.monotonic() - start:.0f} s: {error}")
J
(
  while on h2.1 nft list table ip seen | grep -q 'packets 0 '; do :; done
  if [ "${FAULT:-}" = cut ]; then
    ip link set to-g1 nomaster && sleep 5 && ip link set to-g1 master internet
  else
    kill -STOP "$(<note-pid0)" && sleep 5 && kill -CONT "$(<note-pid0)"
  fi
) &
[ "$CONTROL" ] || UNSTATED=1
ranks_on h1.1 h2.1
conclude
