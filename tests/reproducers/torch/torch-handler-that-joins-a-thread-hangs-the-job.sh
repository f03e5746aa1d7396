#!/bin/bash
# P1, docs/pytorch.md#failures: a handler may save a checkpoint. Every rank saves one with async_save() in a group of its
# own, and waits for it. Rank 0 does so in its handler, while a sum waits for rank 1, which saves after that sum. The job
# times out. It worked before stalled operations were held.
# In the control they call save().
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, signal, threading, time, torch, torch.distributed as dist, torch.distributed.checkpoint as checkpoint
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank, (training, saving) = dist.get_rank(), [dist.new_group(timeout=datetime.timedelta(seconds=8)) for _ in range(2)]
def save(*_):
    arguments = {"state_dict": {"weights": torch.ones(10)}, "checkpoint_id": "saved", "process_group": saving}
    checkpoint.save(**arguments) if CONTROL else checkpoint.async_save(**arguments).result()
signal.signal(signal.SIGUSR1, save)
if rank == 0: threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGUSR1]).start()
else: time.sleep(2)
try:
    dist.all_reduce(torch.ones(10), group=training)
    if rank == 1: save()
    verdict(False, f"rank {rank} has saved")
except BaseException as error: verdict(True, f"rank {rank}: {str(error).splitlines()[0]}")
J
local_ranks
conclude
