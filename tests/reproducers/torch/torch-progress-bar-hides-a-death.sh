#!/bin/bash
# P7: the other ranks raise about 2 s after a kill. Rank 0 receives from any source, and rank 1 waits for its answer.
# Rank 2 is killed. The others should raise within seconds, although rank 1 has a thread that wakes every 10 s, as
# tqdm's monitor does. SIDE=gloo has an unused Gloo group instead. The control names the source.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, threading, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"], timeout=datetime.timedelta(seconds=20))
rank = dist.get_rank()
def monitor():
    while True: threading.Event().wait(10)
if os.environ.get("SIDE"): side = dist.new_group(backend="gloo")
elif rank == 1: threading.Thread(target=monitor, daemon=True).start()
dist.barrier()
start = time.monotonic()
if rank == 2: time.sleep(0.2), os.kill(os.getpid(), 9)
try: dist.recv(torch.ones(1), 0 if rank else 2 if CONTROL else None)
except RuntimeError as error:
    verdict((took := time.monotonic() - start) > 10, f"rank {rank} after {took:.1f} s: {error}")
J
WORLD_SIZE=3 local_ranks
conclude
