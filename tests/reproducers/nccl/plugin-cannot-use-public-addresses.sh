#!/bin/bash
# Three ranks of the NCCL plugin form a ring over two sites, whose hosts have public addresses that are not on their interfaces.
# Each states its own as TAKETURNS_ADDRESS. All slices must arrive, and those within a site must not pass its gateway.
# The control routes the private addresses.
. "$(dirname "$0")/../lib/sites.sh"
two_sites 2 1 500e6 0.04
[ "$CONTROL" ] || { public_address a1 && public_address a2 && public_address b1 && hairpin a1 a2; }
on ra nft "add table ip count; add counter ip count turned; add chain ip count forward { type filter hook forward priority 0; };
  add rule ip count forward iifname br0 oifname br0 ct status dnat counter name turned" || exit 2
cat >job.py <<'PY'
import os, time
from proxy import Communicator, is_done

rank = int(os.environ["RANK"])
communicator = Communicator()
listener = communicator.listen(f"handle{rank}")
sender = communicator.connect(f"handle{(rank + 1) % 3}")
receiver = communicator.accept(listener, 30)
pending = [receiver.receive(receiver.register(2_000_000)), sender.send(sender.register(2_000_000))]
while pending := [request for request in pending if not is_done(request)]:
    time.sleep(0.002)
open(f"done-{rank}", "w").close()
while not all(os.path.exists(f"done-{each}") for each in range(3)):
    time.sleep(0.01)
PY
"$TAKETURNS" keygen >key && chmod 600 key && export TAKETURNS_KEY_FILE=$PWD/key NCCL_SOCKET_IFNAME=eth0
processes=()
for place in a1:1.1 a2:2.1 b1:1.2; do
  RANK=${#processes[@]} TAKETURNS_ADDRESS=198.18.${place#*:} on "${place%:*}" timeout 40 "$PY" job.py &
  processes+=($!)
done
wait "${processes[@]}"
count=$(find . -name 'done-*' | wc -l) turned=$(on ra nft list counter ip count turned | sed -n 's/.*bytes //p')
echo "ranks that finished: $count of 3, and bytes that turned round at the gateway: $turned"
((count == 3 && turned < 100000))
