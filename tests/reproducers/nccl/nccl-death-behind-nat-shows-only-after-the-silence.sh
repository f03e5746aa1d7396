#!/bin/bash
# X4: a dead peer gives an error within 2 s. Both hosts change the source address of what they dial, as nodes do for their
# containers. TCP, UDP and ICMP all pass. The sender is killed while the receiver waits for a slice, and that shows only
# after the silence. The control has no NAT.
. "$(dirname "$0")/../lib/jobs.sh"
need nft
two_hosts
for n in 1 2; do
  [ "$CONTROL" ] || on h$n nft "add table ip n; add chain ip n c { type nat hook postrouting priority 100; };
    add rule ip n c oifname eth0 masquerade fully-random" || exit 2
done
cat > job.py <<'J'
import os, signal, time
from check import *
from proxy import Communicator, NetError, finish
communicator = Communicator()
if os.environ["RANK"] == "1":
    sender = communicator.connect("handle")
    finish(sender.send(sender.register(4096))); time.sleep(2)
    tell("killed", time.monotonic()); os.kill(os.getpid(), signal.SIGKILL)
receiver = communicator.accept(communicator.listen("handle"))
buffer = receiver.register(4096)
finish(receiver.receive(buffer))
try: finish(receiver.receive(buffer), 40)
except NetError as error: print(error, flush=True)
took = time.monotonic() - float(hear("killed"))
verdict(took > 2.5, f"the receive failed {took:.1f} s after the kill")
J
TAKETURNS_SILENCE=15s host_ranks
conclude
