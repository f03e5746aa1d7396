#!/bin/bash
# A thread joins and starts a sum while the main thread is in one wait. A signal whose handler only sets a flag comes. The late rank needs the main
# thread to go on, but _hold_tensors_during has no limit, so the job meets its timeout. CONTROL=1 sends no signal.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import queue, signal, threading, time, torch, torch.distributed as dist
from datetime import timedelta
from check import *
signal.signal(signal.SIGUSR1, lambda *_: None)
main, works = threading.get_ident(), queue.SimpleQueue()
def begin():
    time.sleep(0.5)
    dist.init_process_group("taketurns", timeout=timedelta(seconds=20))
    if dist.get_rank() == 1: hear("gone on")
    work = dist.all_reduce(torch.ones(4), async_op=True)
    if dist.get_rank() == 0 and not CONTROL: signal.pthread_kill(main, signal.SIGUSR1)
    time.sleep(1), works.put(work)
threading.Thread(target=begin).start()
work = works.get()
tell("gone on")
try: work.wait(), verdict(False, "the sum has ended")
except dist.DistBackendError as error: verdict(True, str(error)[:120])
J
local_ranks
conclude
