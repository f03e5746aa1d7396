#!/bin/bash
# A receiver takes one burst of 1.5 GB into its own buffer, over a link that needs about 3 s for it. It gives each call a
# timeout of 0.1 s, to look at a flag between calls. The message should still arrive in about that time.
# The control gives the call one long timeout.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
two_hosts
on h2 tc qdisc replace dev eth0 root tbf rate 4gbit burst 1m latency 20ms && "$TAKETURNS" keygen > key || exit 2
cat > job.py <<'J'
import os, time, numpy, taketurns
from check import *
rank, SIZE, LIMIT = int(os.environ["RANK"]), 1_500_000_000, 40
endpoint = taketurns.Endpoint(taketurns.Key.from_file("key"), f"10.0.0.{rank + 1}:7000")
if rank == 1:
    sender = endpoint.open_sender("10.0.0.1:7000", "s"); hear("ready")
    sender.send(numpy.zeros(SIZE, "u1"), copy=False); hear("over", 80); os._exit(0)
receiver, buffer, message = endpoint.open_receiver("s"), numpy.ones(SIZE, "u1"), None
tell("ready"); start = time.monotonic()
while not message and time.monotonic() < start + LIMIT:
    try: message = receiver.receive_into(buffer, timeout=LIMIT if CONTROL else 0.1)
    except TimeoutError: pass
took = time.monotonic() - start
verdict(took > 20, f"after {took:.1f} s, {1 - numpy.count_nonzero(buffer) / SIZE:.0%} of the message had arrived"); tell("over")
J
host_ranks
conclude
