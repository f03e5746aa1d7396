#!/bin/bash
# A trainer and an inference engine each have a default group of one rank. They join a side group to exchange weights, in the way
# that reinforcement-learning frameworks do: through a store of its own and PyTorch's helper. CONTROL=1 puts the default groups on Gloo.
. "$(dirname "$0")/../lib/bridge.sh"
hosts 2
cat > job.py <<'J'
import sys, torch
from torch.distributed import distributed_c10d as c10d
from bridge import *
limit = datetime.timedelta(seconds=15)
dist.init_process_group("gloo" if CONTROL else BACKEND, store=dist.HashStore(), rank=0, world_size=1)
store = dist.TCPStore("10.0.0.1", 29600, 2, is_master=RANK == 0, timeout=limit)
try:
    side, _ = c10d._new_process_group_helper(2, RANK, [], dist.Backend(BACKEND), store, group_name="weights", timeout=limit)
    c10d._world.pg_group_ranks[side] = {0: 0, 1: 1}
    weights = torch.full([1000], float(RANK == 0)); dist.broadcast(weights, 0, group=side); assert weights.eq(1).all()
    dist.barrier(group=side)
except (RuntimeError, ValueError) as error:
    say(error); sys.exit(1)
J
start_ranks; wait_for_ranks
echo "$FAILED of 2 processes could not join the side group"
[ $FAILED = 0 ]
