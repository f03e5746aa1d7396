#!/bin/bash
# Each of four ranks calls new_group only for its own pair, [0, 1] or [2, 3], and ranks 1 and 2 come a second late. Differing calls
# should be errors (P7), and no rank should get another pair's data. Gloo has this fault too. In the control all make both groups.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank, pairs = dist.get_rank(), [[0, 1], [2, 3]]
own, tensor = pairs[rank // 2], torch.tensor([10**rank])
dist.barrier()
if rank in (1, 2): time.sleep(1)
try:
    groups = {pair[0]: dist.new_group(pair, datetime.timedelta(seconds=8)) for pair in (pairs if CONTROL else [own])}
    dist.all_reduce(tensor, group=groups[own[0]])
except RuntimeError as error:
    verdict(False, f"rank {rank} was refused: {str(error)[:150]}")
else:
    expected = sum(10**each for each in own)
    verdict(tensor.item() != expected, f"rank {rank} got {tensor.item()} as the sum of ranks {own}, which is {expected}")
dist.barrier()
J
WORLD_SIZE=4 local_ranks
conclude
