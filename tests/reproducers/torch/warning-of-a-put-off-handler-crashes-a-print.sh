#!/bin/bash
# A program shows its progress on stderr while a sum waits for a late rank. A signal whose handler only sets a flag comes during a write. The
# backend's warning then writes to stderr from within that write, and RuntimeError ends the program. CONTROL=1 sends no signal.
. "$(dirname "$0")/../lib/jobs.sh"
unset PYTHONUNBUFFERED
cat >job.py <<'J'
import fcntl, os, signal, sys, threading, time, torch, torch.distributed as dist
from check import *
dist.init_process_group("taketurns")
signal.signal(signal.SIGUSR1, lambda *_: None)
if dist.get_rank() == 1: hear("begun"), time.sleep(8)
work = dist.all_reduce(torch.ones(4), async_op=True)
if dist.get_rank() == 0:
    import subprocess
    reader = subprocess.Popen(["sh", "-c", "sleep 2; cat >/dev/null"], stdin=subprocess.PIPE)  # A slow collector of logs.
    os.dup2(reader.stdin.fileno(), 2), tell("begun")
    if not CONTROL: threading.Timer(1, signal.pthread_kill, [threading.get_ident(), signal.SIGUSR1]).start()
    try:
        for line in range(5000): print("progress", line, "." * 60, file=sys.stderr)
        verdict(False, "it has printed all")
    except RuntimeError as error:
        verdict(True, f"print() raised {error!r}")
work.wait()
dist.destroy_process_group()
J
local_ranks
conclude
