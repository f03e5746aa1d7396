#!/bin/bash
# G7: "A rank whose operations succeeded can exit without failing others." No fault.
# Rank 0 collects reports from any source. Rank 2 sends one and ends with os._exit(0), so it says no goodbye.
# Rank 1 waits for "stop", while a thread of its own reports after 3 s, timed by Event.wait(). The group fails.
# In the control the thread uses time.sleep().
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import multiprocessing, os, threading, time, torch, torch.distributed as dist
from check import *
def report():
    time.sleep(3) if CONTROL else threading.Event().wait(3)
    dist.send(torch.ones(1), 0)
def run(rank):
    dist.init_process_group(os.environ["BACKEND"], rank=rank, world_size=3)
    try:
        if rank == 0:
            senders = [dist.recv(torch.ones(1)) for _ in range(2)]
            dist.send(torch.ones(1), 1)
            verdict(False, f"reports came from {senders}")
        elif rank == 1:
            threading.Thread(target=report, daemon=True).start()
            dist.recv(torch.ones(1), 0)
        else:
            dist.send(torch.ones(1), 0)
            os._exit(0)
    except RuntimeError as error:
        verdict(True, f"rank {rank}: {error}")
for rank in range(3): multiprocessing.get_context("fork").Process(target=run, args=(rank,)).start()
J
"$PY" job.py
conclude
