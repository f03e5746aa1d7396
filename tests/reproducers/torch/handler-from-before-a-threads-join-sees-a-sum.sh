#!/bin/bash
# The program sets its SIGTERM handler, and then calls init_process_group on another thread, as a loader with a time limit does.
# Only the main thread may wrap the handlers that exist. Unless it is asked to, this one is never held, and saves half of the
# weights summed. CONTROL=1 joins on the main thread.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import contextlib, signal, threading, time, torch, torch.distributed as dist
from check import *
weights = torch.ones(4)
def save(*_):
    first = weights[:2].tolist()
    tell("saving"), hear("summed"), time.sleep(1)
    verdict(len(set(saved := first + weights[2:].tolist())) > 1, f"the handler saved {saved}")
signal.signal(signal.SIGTERM, save)
joining = threading.Thread(target=dist.init_process_group, args=["taketurns"])
joining.run() if CONTROL else (joining.start(), joining.join())
if dist.get_rank() == 1:
    with contextlib.suppress(TimeoutError): hear("saving", 7)
work = dist.all_reduce(weights, async_op=True)
if dist.get_rank() == 0: signal.raise_signal(signal.SIGTERM)
work.wait()
tell("summed")
dist.destroy_process_group()
J
local_ranks
conclude
