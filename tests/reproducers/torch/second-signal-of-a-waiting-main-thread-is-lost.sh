#!/bin/bash
# The main thread only waits for a thread that joins the group and trains. SIGUSR1 asks for a checkpoint, and while the backend
# secures a pending sum for that, SIGTERM comes. Its handler's SystemExit must reach the main thread. CONTROL=1 sends it later.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, signal, sys, threading, time, torch, torch.distributed as dist
from check import *
def train():
    time.sleep(0.5)
    dist.init_process_group("taketurns")
    if dist.get_rank() == 1: hear("signalled"), dist.all_reduce(torch.ones(4)), hear("judged"), os._exit(0)
    work = dist.all_reduce(torch.ones(4), async_op=True)
    time.sleep(1)
    signal.pthread_kill(main, signal.SIGUSR1)
    time.sleep(1 if CONTROL else 0.03)
    signal.pthread_kill(main, signal.SIGTERM)
    time.sleep(1), tell("signalled")
    hear("judged", 30)
main, seen = threading.get_ident(), []
signal.signal(signal.SIGUSR1, lambda *_: seen.append("checkpoint"))
signal.signal(signal.SIGTERM, lambda *_: sys.exit(3))
(trainer := threading.Thread(target=train)).start()
try:
    trainer.join()
except SystemExit:
    seen.append("exit")
verdict("exit" not in seen, f"the main thread saw {seen}")
tell("judged"), os._exit(0)
J
local_ranks
conclude
