#!/bin/bash
# S8, S10: 2,000 idle streams to one peer need a quarter of a link of 20 Mbit/s, whose buffer holds 5 ms. Their
# heartbeats leave together and unpaced (OutboundFlow::next_heartbeat), and from 1,000 streams on so do the retries
# (Outbox::send_request). The buffer drops the same tail of each burst, so those streams stall and fail with
# `peer_silent`, while the others hear the same peer. The control has a buffer of 100 ms. TIMEOUT sets another timeout.
. "$(dirname "$0")/../lib/releases.sh"
[ "${CONTROL:-0}" = 0 ] && buffer=5ms || buffer=100ms
ip link set lo mtu 1500 && tc qdisc add dev lo root tbf rate 20mbit burst 10k latency "$buffer" || exit 2
cat >worker.py <<'J'
import sys, taketurns as tt
from check import *
names, key = [f"shard-{number}" for number in range(2000)], tt.Key.from_file("key")
timeout = float(os.environ.get("TIMEOUT", 5))
if sys.argv[1] == "receiver":
    endpoint = tt.Endpoint(key, "127.0.0.1:7000")
    receivers = [endpoint.open_receiver(name, timeout=timeout) for name in names]
    tell("listening")
    hear("done")
    sys.exit()
hear("listening")
endpoint = tt.Endpoint(key)
senders = [endpoint.open_sender("127.0.0.1:7000", name, timeout=timeout) for name in names]
time.sleep(timeout + 15)
states = [sender.status.state for sender in senders]
verdict("failed" in states, f"of {len(states)} idle streams, {states.count('failed')} failed and {states.count('stalled')} are stalled")
tell("done")
J
new worker.py receiver &
new worker.py sender
wait
conclude
