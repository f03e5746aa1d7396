#!/bin/bash
# P9, and docs/pytorch.md: if a rank "restarts after all have met", "all that are joining raise DistStoreError at once".
# The store outlives the ranks, as torchrun's does. The node of ranks 0 and 1 restarts just after all three have met.
# Rank 2 neither raises nor joins the new ranks, so the restarted job stands still for the whole timeout, which is
# 30 minutes by default. Rank 1 dies first here, which holds the moment open.
# Cause: only a meeting's rank 0 reads that a rank is contested, and after the first round nobody looks for a new meeting.
# In the control only rank 1 restarts.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, multiprocessing, time, torch.distributed as dist
from check import *
def rank_process(rank, start):
    hear("store")
    store = dist.TCPStore("127.0.0.1", 29500)
    hear(start)
    try:
        dist.init_process_group("taketurns", store=store, rank=rank, world_size=3, timeout=datetime.timedelta(seconds=40))
        tell(f"outcome-{rank}", "joined")
    except RuntimeError as error:
        tell(f"outcome-{rank}", error)
plan = [(0, "first"), (1, "first"), (2, "last"), (1, "restart")] + [(0, "restart")] * (not CONTROL)
ranks = [multiprocessing.Process(target=rank_process, args=each, daemon=True) for each in plan]
for each in ranks:
    each.start()
store = dist.TCPStore("127.0.0.1", 29500, is_master=True, wait_for_workers=False)
def await_posts(round_, *of_ranks):
    prefix = "0//cpu//taketurns"
    meeting = store.get(f"{prefix}/meeting").decode()
    store.wait([f"{prefix}/{meeting}/{round_}/{rank}" for rank in of_ranks])
store.set_timeout(datetime.timedelta(seconds=20))
tell("store")
tell("first")
await_posts(1, 0, 1)
ranks[1].kill()
tell("last")
await_posts(2, 0, 2)
if not CONTROL:
    ranks[0].kill()
tell("restart")
try:
    verdict(False, f"rank 2: {hear('outcome-2', 15).decode()}")
except TimeoutError:
    verdict(True, "15 s after the restart, rank 2 has neither raised nor joined")
for each in ranks:
    each.kill()
J
"$PY" job.py
conclude
