#!/bin/bash
# Rank 0 has a spare receive on a device, and its stream hangs after that call. SIGTERM comes, and its handler calls sys.exit().
# The process stays for ever, beyond the group's timeout of 5 s and beyond Ctrl-C. CONTROL=1 has the same hung stream, with the
# tensor on the CPU.
. "$(dirname "$0")/../lib/device.sh"
cat >job.py <<'J'
import datetime, late_device, os, signal, sys, time, torch, torch.distributed as dist
from check import *
late_device.add()
dist.init_process_group("taketurns", timeout=datetime.timedelta(seconds=5))
tensor = torch.ones(1000).to("cpu" if CONTROL else "late")
if dist.get_rank() == 0:
    signal.signal(signal.SIGTERM, lambda *_: (tell("handled"), sys.exit(1)))
    work = dist.irecv(tensor, 1)
    time.sleep(0.3)
    late_device.stall()
    try:
        tell("pid", os.getpid())
        time.sleep(60)
    except (SystemExit, KeyboardInterrupt):
        tell("left")
    hear("over")
else:
    os.kill(pid := int(hear("pid")), signal.SIGTERM)
    hear("handled", 10)
    time.sleep(2)
    end = time.monotonic() + 15
    while not was_told("left") and time.monotonic() < end:
        time.sleep(0.1)
    if is_stuck := not was_told("left"):
        os.kill(pid, signal.SIGINT)
        time.sleep(3)
    if not was_told("left"):
        os.kill(pid, signal.SIGKILL)
    after = "" if was_told("left") else ", nor 3 s after a Ctrl-C"
    verdict(is_stuck, f"the handler ran, but its exit had not arrived 17 s later{after}" if is_stuck else "the handler's exit arrived")
tell("over")
os._exit(0)
J
local_ranks 2> >(grep -v Killed >&2)
conclude
