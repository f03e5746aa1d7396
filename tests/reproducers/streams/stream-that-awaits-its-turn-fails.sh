#!/bin/bash
# S8, S10: 2,000 streams to one peer each have data for a link of 20 Mbit/s, which works throughout. A stream that loses
# three packets to a full buffer counts as blocked until one of its own arrives (SendQueue::blocked_since), but it sends
# them again only at its next turn among all the streams. So it shows as stalled, and fails with `peer_silent` if a round
# lasts its timeout. In the control, only ten of the streams have data.
. "$(dirname "$0")/../lib/releases.sh"
ip link set lo mtu 1500 && tc qdisc add dev lo root tbf rate 20mbit burst 70k latency 10ms || exit 2
cat >worker.py <<'J'
import sys, taketurns as tt
from check import *
names, key = [f"shard-{number}" for number in range(2000)], tt.Key.from_file("key")
if sys.argv[1] == "receiver":
    endpoint = tt.Endpoint(key, "127.0.0.1:7000")
    receivers = [endpoint.open_receiver(name, timeout=3) for name in names]
    tell("listening")
    hear("done")
    sys.exit()
hear("listening")
endpoint, shard = tt.Endpoint(key), bytes(8 << 20)
senders = [endpoint.open_sender("127.0.0.1:7000", name, timeout=3) for name in names]
time.sleep(2)
assert all(sender.status.state == "flowing" for sender in senders)
for sender in senders[:10] if CONTROL else senders:
    sender.send(shard)
time.sleep(15)
errors = [error for sender in senders if (error := sender.status.error)]
verdict(bool(errors), f"{len(errors)} of {len(senders)} streams failed on a working link {[*map(str, errors[:1])]}")
tell("done")
J
new worker.py receiver &
new worker.py sender
wait
conclude
