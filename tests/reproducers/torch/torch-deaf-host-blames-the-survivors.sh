#!/bin/bash
# docs/pytorch.md#failures: after a failure a program may create another group. The default group of five is aborted.
# Then the host of ranks 3 and 4 receives nothing for 5 s, though it can send. Ranks 0 to 2, which share another host and
# always heard each other, can make no group of their own any more: "rank 1 is dead or cut off: rank 3 has not heard it".
# Cause: the deaf ranks flood their neighbours as lost, and are believed. In the control nothing is cut.
. "$(dirname "$0")/../lib/jobs.sh"
two_hosts
on h2 nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }' || exit 2
cat >job.py <<'J'
import datetime, os, time, torch, torch.distributed as dist
from check import *
dist.init_process_group("taketurns")
tell(f"joined-{(rank := dist.get_rank())}")
for other in range(5): hear(f"joined-{other}")
if rank == 0: dist.group.WORLD.abort()
if rank == 4:
    time.sleep(0.5)
    if not CONTROL: assert os.system("nft add rule ip t c iifname eth0 drop") == 0
    time.sleep(5)
    assert os.system("nft delete table ip t") == 0
    time.sleep(3)
    tell("repaired")
hear("repaired")
if rank < 3:
    try:
        group = dist.new_group([0, 1, 2], timeout=datetime.timedelta(seconds=8), use_local_synchronization=True)
        dist.all_reduce(total := torch.ones(1), group=group)
        verdict(total != 3, f"rank {rank} has the sum {total.item()}")
    except RuntimeError as error:
        verdict(True, f"rank {rank}: {error}")
    tell(f"done-{rank}")
for other in range(3): hear(f"done-{other}")
os._exit(0)
J
export WORLD_SIZE=5 TAKETURNS_SILENCE=3s
for rank in 0 1 2 3 4; do RANK=$rank on "h$((rank < 3 ? 1 : 2))" "$PY" job.py & done
wait
conclude
