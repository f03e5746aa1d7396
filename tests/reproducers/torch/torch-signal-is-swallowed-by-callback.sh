#!/bin/bash
# A program attaches its averaging to each all_reduce with get_future().then(), and calls work.wait(). Ctrl-C arrives
# shortly before the collective ends. The program should see KeyboardInterrupt, as it does with Gloo (BACKEND=gloo).
# The control attaches no callback.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
cat > job.py <<'J'
import datetime, os, signal, time, torch, torch.distributed as dist
from check import *
signal.signal(signal.SIGINT, signal.default_int_handler)
dist.init_process_group(os.environ["BACKEND"])
rank, swallowed, unaveraged, TRIES = dist.get_rank(), 0, 0, 10
for attempt in range(TRIES):
    group, gradient = dist.new_group(timeout=datetime.timedelta(seconds=5)), torch.ones(4)
    if rank == 1:
        pid = int(hear(f"waiting{attempt}")); time.sleep(0.115); os.kill(pid, signal.SIGINT); time.sleep(0.01)
        try: dist.all_reduce(gradient, group=group)
        except RuntimeError: pass
        continue
    try:
        work = dist.all_reduce(gradient, group=group, async_op=True)
        if not CONTROL: work.get_future().then(lambda done: done.value()[0].div_(2))
        tell(f"waiting{attempt}", os.getpid()); work.wait(); time.sleep(0.3)
        swallowed += 1; unaveraged += gradient[0].item() != 1
    except KeyboardInterrupt: time.sleep(0.1)
if rank == 0: verdict(swallowed, f"{swallowed} of {TRIES} interrupts were never raised, and {unaveraged} gradients were left unaveraged with no error")
dist.destroy_process_group()
J
local_ranks
conclude
