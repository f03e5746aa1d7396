#!/bin/bash
# X4: a peer's death shows within 2 s if TCP passes. A firewall rejects TCP only while the two connect, and the peer is
# killed 8 s after that has ended.
# Cause: PeerWatch calls Witness::watch() only in its constructors, and not again while the sight is none.
# In the control nothing is rejected.
. "$(dirname "$0")/../lib/jobs.sh"
two_hosts
export TAKETURNS_SILENCE=10s
for host in h1 h2; do
  on $host nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }' || exit 2
  [ "$CONTROL" = 1 ] || on $host nft add rule ip t c meta l4proto tcp reject || exit 2
done
cat >job.py <<'J'
import os, sys, time
from proxy import *
from check import *
role, communicator = sys.argv[1], Communicator()
connection = communicator.accept(communicator.listen("handle")) if role == "survivor" else communicator.connect("handle")
time.sleep(1)
assert os.system("nft delete table ip t") == 0
if role == "victim":
    time.sleep(8)
    tell("killed", time.monotonic())
    os.kill(os.getpid(), 9)
try: finish(connection.receive(connection.register(1000)))
except NetError as error:
    late = time.monotonic() - float(hear("killed"))
    verdict(late > 3, f"the receive failed {late:.1f} s after the kill: {error}")
J
(on h2 "$PY" job.py victim; true) 2>/dev/null &
on h1 "$PY" job.py survivor
conclude
