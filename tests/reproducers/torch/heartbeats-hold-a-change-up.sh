#!/bin/bash
# Each rank has a daemon thread that sends heartbeats, and one that listens by irecv, with a group for each direction. All
# ask for a change at once, with no fault. It should begin as soon as all have asked. It waits for half of the group's timeout,
# which by default is 15 minutes. QUIET=1 sends no heartbeats. CONTROL=1 starts no threads.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import contextlib, datetime, os, threading, time, torch, torch.distributed as dist
from taketurns_torch import elastic
from check import *
dist.init_process_group("taketurns", timeout=datetime.timedelta(seconds=40))
rank, to_rank = dist.get_rank(), [dist.new_group(), dist.new_group()]
@contextlib.contextmanager
def until_the_change():
    with contextlib.suppress(RuntimeError, ValueError):
        yield
@until_the_change()
def listen():
    while True:
        dist.irecv(torch.zeros(1), 1 - rank, group=to_rank[rank]).wait()
@until_the_change()
def beat():
    while "QUIET" not in os.environ:
        dist.send(torch.ones(1), 1 - rank, group=to_rank[1 - rank])
        time.sleep(0.5)
for function in [] if CONTROL else [listen, beat]:
    threading.Thread(target=function, daemon=True).start()
time.sleep(1.2)
dist.barrier()
start = time.monotonic()
elastic.shrink()
took = time.monotonic() - start
verdict(took > 10, f"rank {rank}: the change took {took:.1f} s")
dist.destroy_process_group()
J
local_ranks
conclude
