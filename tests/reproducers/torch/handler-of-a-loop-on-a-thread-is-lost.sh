#!/bin/bash
# The main thread sets an event loop's handler, and the loop runs on another thread. A rank is 7 s late for a sum, and the handler never
# runs, since only the main thread can listen for the reminder. CONTROL=1 makes that rank 1 s late.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import asyncio, signal, threading, time, torch, torch.distributed as dist
from check import *
dist.init_process_group("taketurns")
loop, has_run = asyncio.new_event_loop(), threading.Event()
loop.add_signal_handler(signal.SIGTERM, has_run.set)
threading.Thread(target=loop.run_forever, daemon=True).start()
if dist.get_rank() == 1: hear("signalled"), time.sleep(1 if CONTROL else 7)
work = dist.all_reduce(torch.ones(4), async_op=True)
if dist.get_rank() == 0: signal.raise_signal(signal.SIGTERM), tell("signalled")
work.wait()
if dist.get_rank() == 0: verdict(not has_run.wait(5), f"the handler has run: {has_run.is_set()}")
dist.destroy_process_group()
J
local_ranks
conclude
