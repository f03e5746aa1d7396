#!/bin/bash
# P1. The store's host, as torchrun's agent is, pauses for a few seconds while a job ends. The ranks have succeeded and
# no longer need the store, and with Gloo they exit with 0. Here they die of SIGABRT, "terminate called without an
# active exception", if the store answers while Python ends. So does rank 1 at times after rank 0 was killed, since the
# DataLoader workers of rank 0 keep its store's sockets open for a few seconds. A finalizer holds the moment open here.
# Cause: the thread that guards the claims asks the store once a second, and the exit waits only 2 s for it.
# In the control the store does not pause.
. "$(dirname "$0")/../lib/jobs.sh"
cat >store.py <<'J'
import time, torch.distributed as dist
store = dist.TCPStore("127.0.0.1", 29500, is_master=True, wait_for_workers=False)
time.sleep(60)
J
cat >job.py <<'J'
import os, signal, sys, time, torch.distributed as dist
class Finalizer:
    def __del__(self, kill=os.kill, sleep=time.sleep, store=int(sys.argv[1]), resume=signal.SIGCONT):
        kill(store, resume)
        sleep(1)
finalizer = Finalizer()
dist.init_process_group(os.environ["BACKEND"], store=dist.TCPStore("127.0.0.1", 29500), rank=0, world_size=1)
if os.environ["CONTROL"] in ("", "0"):
    os.kill(int(sys.argv[1]), signal.SIGSTOP)
time.sleep(1.5)
dist.barrier()
dist.destroy_process_group()
J
"$PY" store.py &
"$PY" job.py $!
status=$?
case $status in 0) echo "good the rank exited with 0" ;; 1) exit 2 ;; *) echo "bad the rank exited with $status" ;; esac >verdicts
conclude
