#!/bin/bash
# P7, P8: a death ends new_group within about 2 s. A rank on another host is killed inside that call, after the exchange
# through the store. The other waits for TAKETURNS_SILENCE (60 s by default), and then blames a firewall. A kill at a
# random moment hits that span now and then. Here the last half second of the victim's UDP is lost, which widens it.
# Cause: join.py asks the default group about deaths during the rendezvous, but not during the barrier that follows it.
# In the control the victim has not made the call.
. "$(dirname "$0")/../lib/jobs.sh"
two_hosts
export TAKETURNS_SILENCE=10s
on h1 nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }' || exit 2
cat >job.py <<'J'
import os, threading, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
def die():
    tell("killed", time.monotonic())
    os.kill(os.getpid(), 9)
if dist.get_rank() == 0:
    hear("joined")
    assert os.system("nft add rule ip t c meta l4proto udp drop") == 0
    tell("cut")
    threading.Thread(target=lambda: (hear("killed"), os.system("nft delete table ip t"))).start()
else:
    tell("joined"); hear("cut")
    threading.Timer(0.5, die).start()
    if CONTROL: time.sleep(5)
try: dist.new_group()
except RuntimeError as error:
    late = time.monotonic() - float(hear("killed"))
    verdict(late > 4, f"new_group failed {late:.1f} s after the kill: {error}")
J
(RANK=1 on h2 "$PY" job.py; true) 2>/dev/null &
RANK=0 on h1 "$PY" job.py
conclude
