#!/bin/bash
# A durable Python sender with a `queue_limit` of 16 MB sends 1 GB, from one buffer of 1 MB. Its receiver commits only the
# end, as one that commits at its checkpoints would. The sender's memory grows by the whole gigabyte, with no stall and no
# error. CONTROL=1 commits each message.
. "$(dirname "$0")/../lib/releases.sh"
new - <<'J' 2>/dev/null &
import taketurns as tt
from check import *
receiver = (endpoint := tt.Endpoint(tt.Key.from_file("key"), "127.0.0.1:7000", state_folder="receiver")).open_receiver("s", durable=True, no_rivals=True, at_least_once=True)
while not (message := receiver.receive()).ended:
    if CONTROL:
        receiver.start_commit(message.end)
receiver.commit(message.end)
J
new - <<'J'
import resource, taketurns as tt
from check import *
endpoint = tt.Endpoint(tt.Key.from_file("key"), state_folder="sender")
sender = endpoint.open_sender("127.0.0.1:7000", "s", durable=True, no_rivals=True, queue_limit=16_000_000)
buffer, outcome = bytearray(1_000_000), "no error"
try:
    for _ in range(1000):
        sender.send(buffer, timeout=5)
    sender.finish()
except tt.Error as error:
    outcome = type(error).__name__
peak = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1000
verdict(peak > 500, f"with a queue_limit of 16 MB and {outcome}, the sender's memory reached {peak} MB")
J
conclude
