#!/bin/bash
# Ctrl-C reaches a rank while it computes, outside any collective. The rank catches KeyboardInterrupt and waits in a
# barrier for the rank that writes the checkpoint, which takes 1.5 s. The barrier should succeed, as it does with Gloo.
# In the control the program raises KeyboardInterrupt itself.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
cat > job.py <<'J'
import datetime, os, signal, time, torch, torch.distributed as dist
from check import *
signal.signal(signal.SIGINT, signal.default_int_handler)
dist.init_process_group(os.environ["BACKEND"])
rank, failures, TRIES = dist.get_rank(), [], 20
for attempt in range(TRIES):
    group = dist.new_group(timeout=datetime.timedelta(seconds=10))
    if rank == 1:
        pid = int(hear(f"computing{attempt}")); time.sleep(0.05)
        tell(f"stop{attempt}") if CONTROL else os.kill(pid, signal.SIGINT)
        time.sleep(1.5)
    else:
        try:
            tell(f"computing{attempt}", os.getpid())
            while not was_told(f"stop{attempt}"): sum(range(100_000))
            raise KeyboardInterrupt
        except KeyboardInterrupt: pass
    try: dist.barrier(group)
    except RuntimeError as error: failures.append(str(error).splitlines()[0])
if rank == 0: verdict(failures, f"{len(failures)} of {TRIES} barriers failed after the interrupt had been handled {failures[:1]}")
dist.destroy_process_group()
J
local_ranks
conclude
