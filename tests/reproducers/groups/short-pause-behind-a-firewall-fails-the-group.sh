#!/bin/bash
# G9, G13: a rank may be unreachable for `silence`, here 12 s. Rank 3 is behind a stateful firewall, and is busy when rank 0
# first sends to it. From 5 s to 14 s it is paused, and the group fails.
# In the control, rank 0 sends after the pause.
. "$(dirname "$0")/../lib/jobs.sh"
two_hosts
on h2 nft "add table ip wall; add chain ip wall in { type filter hook input priority 0; };
  add rule ip wall in iifname eth0 ct state new drop" || exit 2
"$TAKETURNS" keygen >key
cat >job.py <<'J'
import os, subprocess, time, taketurns
from check import *
rank = int(os.environ["RANK"])
members = [f"10.0.0.{2 if each == 3 else 1}:{7000 + each}" for each in range(6)]
group = taketurns.Group(taketurns.GroupEndpoint(taketurns.Key.from_file("key"), members[rank]), rank, members, silence=12)
group.send(b"x", (rank + 1) % 6, wait=False), group.receive(bytearray(1), (rank - 1) % 6)
try:
    if rank == 0: time.sleep(15 if CONTROL else 0), group.send(b"x", 3)
    if rank == 3:
        subprocess.run(f"sleep 5; kill -STOP {os.getpid()}; sleep 9; kill -CONT {os.getpid()}", shell=True)
        group.receive(bytearray(1), 0)
    group.barrier()
    if rank == 0: verdict(False, "the job has finished")
except taketurns.Error as error:
    verdict(True, f"rank {rank}: {error}")
group.close()
J
for rank in 0 1 2 3 4 5; do RANK=$rank on h$((rank == 3 ? 2 : 1)) "$PY" job.py & done
wait
conclude
