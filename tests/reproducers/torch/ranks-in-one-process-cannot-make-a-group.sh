#!/bin/bash
# Two threads of one process each make a rank of one group with process_group(store=...), as torchft's wrapper does for replicas
# that are threads. Both raise. CONTROL=1 makes each rank a process, and BACKEND=gloo uses Gloo with threads.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, multiprocessing, os, threading, torch, torch.distributed as dist, taketurns_torch
from check import *
limit = datetime.timedelta(seconds=10)
def run(rank):
    try:
        store = dist.FileStore("/run/store", -1)
        if os.environ["BACKEND"] == "gloo":
            group = dist.ProcessGroupGloo(store, rank, 2, limit)
        else:
            group = taketurns_torch.process_group(limit, store=store, rank=rank, size=2)
        group.allreduce([total := torch.ones(1)]).wait()
        verdict(total.item() != 2, f"rank {rank} has the sum {total.item()}")
    except Exception as error:
        verdict(True, f"rank {rank} raised {type(error).__name__}: {error}")
kind = multiprocessing.get_context("fork").Process if CONTROL else threading.Thread
ranks = [kind(target=run, args=(rank,)) for rank in (0, 1)]
[each.start() for each in ranks], [each.join() for each in ranks]
J
"$PY" job.py
conclude
