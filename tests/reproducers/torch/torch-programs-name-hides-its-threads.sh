#!/bin/bash
# A healthy job must not fail. A server and a worker wait for each other after a third rank has finished. Another thread
# of the worker sleeps for 4 s, and then sends. If the program's file is called taketurns-job, the group fails first:
# "rank 2 has left the group, and every other rank is waiting for a message". In the control it has another name.
# Cause: threads inherit the program's name, and those called taketurns-* are taken for the library's own.
. "$(dirname "$0")/../lib/jobs.sh"
[ "${CONTROL:-0}" = 0 ] && program=taketurns-job || program=job
echo "#!$PY" >"$program" && chmod +x "$program" || exit 2
cat >>"$program" <<'J'
import datetime, threading, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"], timeout=datetime.timedelta(seconds=25))
rank, tensor = dist.get_rank(), torch.zeros(4)
dist.barrier()
try:
    if rank == 0:
        dist.recv(tensor)
        dist.send(tensor, 1)
    elif rank == 1:
        threading.Timer(4, dist.send, (torch.ones(4), 0)).start()
        dist.recv(tensor, 0)
    verdict(False, f"rank {rank} has finished")
except RuntimeError as error:
    verdict(True, f"rank {rank}: {error}")
J
for rank in 0 1 2; do WORLD_SIZE=3 RANK=$rank ./"$program" 2>/dev/null & done
wait
conclude
