#!/bin/bash
# S8: 400 threads each flush a stream of their own, and the receiver commits nothing for 12 s. Each blocked stream
# looked at all the threads of the process, which left the endpoint no time for its heartbeats. So the receiver failed
# healthy streams with `peer_silent`. The control has 10 streams.
. "$(dirname "$0")/../lib/releases.sh"
cat >worker.py <<'J'
import sys, threading, taketurns as tt
from check import *
count = 10 if os.environ.get("CONTROL") == "1" else 400
names, key = [f"shard-{number}" for number in range(count)], tt.Key.from_file("key")
if sys.argv[1] == "receiver":
    endpoint = tt.Endpoint(key, "127.0.0.1:7000")
    receivers = [endpoint.open_receiver(name, timeout=5) for name in names]
    tell("listening")
    time.sleep(12)
    states = [receiver.status.state for receiver in receivers]
    verdict("failed" in states, f"of {count} streams, {states.count('failed')} failed and {states.count('stalled')} are stalled")
    tell("done")
    os._exit(0)
hear("listening")
endpoint = tt.Endpoint(key)
def flush(name):
    sender = endpoint.open_sender("127.0.0.1:7000", name, timeout=5)
    sender.send(b"step")
    sender.flush()
for name in names:
    threading.Thread(target=flush, args=[name], daemon=True).start()
hear("done")
os._exit(0)
J
new worker.py receiver &
new worker.py sender
wait
conclude
