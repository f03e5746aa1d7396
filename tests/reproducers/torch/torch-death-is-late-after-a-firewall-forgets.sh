#!/bin/bash
# P7, G9: a kill shows within about 2 s unless a firewall blocks TCP. This one admits every new connection, drops invalid
# packets as ufw and firewalld do, and forgets idle connections (after 3 s here; minutes to days in practice).
# Cause: the witness's connection carries nothing, not even keepalives, so the firewall forgets it and drops its FIN.
# In the control the firewall remembers it for an hour.
. "$(dirname "$0")/../lib/jobs.sh"
two_hosts
export TAKETURNS_SILENCE=12s
on h1 nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c ct state invalid drop' || exit 2
memory=3
[ "$CONTROL" = 1 ] && memory=3600
on h1 sh -c "echo $memory >/proc/sys/net/netfilter/nf_conntrack_tcp_timeout_established" || exit 2
cat >job.py <<'J'
import os, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
for step in range(80):
    dist.all_reduce(torch.ones(1000))
    time.sleep(0.1)
if dist.get_rank() == 1:
    tell("killed", time.monotonic())
    os.kill(os.getpid(), 9)
try: dist.all_reduce(torch.ones(1000))
except RuntimeError as error:
    late = time.monotonic() - float(hear("killed"))
    verdict(late > 4, f"the sum failed {late:.1f} s after the kill: {error}")
J
(RANK=1 on h2 "$PY" job.py; true) 2>/dev/null &
RANK=0 on h1 "$PY" job.py
conclude
