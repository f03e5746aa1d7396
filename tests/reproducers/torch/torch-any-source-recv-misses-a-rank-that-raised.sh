#!/bin/bash
# A server takes one message from each of two workers, from any source, and then answers both. One worker raises an
# exception instead of sending, and exits. Nobody can send any more, so the others should name that worker within
# seconds, and not at the timeout. The control names the sources.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, sys, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"], timeout=datetime.timedelta(seconds=25))
rank, tensor = dist.get_rank(), torch.zeros(4)
dist.barrier()
began = time.monotonic()
if rank == 2:
    time.sleep(0.5)
    sys.tracebacklimit = 0
    raise ValueError("a worker's own error")
try:
    if rank == 0:
        for worker in [dist.recv(tensor, source if CONTROL else None) for source in (1, 2)]: dist.send(tensor, worker)
    else:
        dist.send(tensor, 0)
        dist.recv(tensor, 0)
except RuntimeError as error:
    took = time.monotonic() - began
    verdict(took > 10 or "rank 2" not in str(error), f"rank {rank} raised after {took:.1f} s: {str(error)[:150]}")
J
WORLD_SIZE=3 local_ranks
conclude
