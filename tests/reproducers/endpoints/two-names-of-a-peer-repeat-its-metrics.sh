#!/bin/bash
# O13: an endpoint sends one stream to `localhost:7000` and another to `127.0.0.1:7000`. It keeps a flow for each name,
# and to_prometheus() labels both with the resolved address, so every flow sample appears twice with the same labels,
# which Prometheus's text format forbids. CONTROL=1 uses one name for both.
. "$(dirname "$0")/../lib/releases.sh"
cat >metrics.py <<'J'
import collections, os, taketurns as tt
from check import *
key = tt.Key.from_file("key")
peer, endpoint = tt.Endpoint(key, "127.0.0.1:7000"), tt.Endpoint(key)
hosts = ["127.0.0.1", "127.0.0.1" if os.environ.get("CONTROL") == "1" else "localhost"]
streams = [(endpoint.open_sender(f"{host}:7000", name), peer.open_receiver(name)) for name, host in zip("ab", hosts)]
for sender, receiver in streams:
    sender.send(b"x")
    receiver.receive()
series = collections.Counter(line.rpartition(" ")[0] for line in endpoint.prometheus().splitlines() if line[0] != "#")
repeated = sum(count > 1 for count in series.values())
verdict(repeated > 0, f"{repeated} of {len(series)} series are repeated")
J
new metrics.py
conclude
