#!/bin/bash
# A Python sender notes `queued` after its last send, waits with `flush(place)` until that place is acknowledged, and only then
# saves it in its checkpoint. It sends more, and is killed. The place lacks its digest, so the stream cannot be opened there.
# CONTROL=1 reads `queued` after the flush.
. "$(dirname "$0")/../lib/releases.sh"
cat >sender.py <<'J'
import json, os, taketurns as tt
from check import *
saved = tt.Cursor(*json.loads(hear("checkpoint"))) if was_told("checkpoint") else None
endpoint = tt.Endpoint(tt.Key.from_file("key"), state_folder="sender")
try:
    sender = endpoint.open_sender("127.0.0.1:7000", "s", durable=True, no_rivals=True, resume_from=saved, source_version="1")
    if not saved:
        sender.send(b"1" * 8_000_000)
        sender.flush(place := sender.queued)
        tell("checkpoint", json.dumps(sender.queued if CONTROL else place))
    sender.send(b"2" * 8_000_000)
    sender.flush()
except (tt.Error, ValueError) as error:
    os._exit(verdict(bool(saved), f"with the checkpoint {saved}: {error}") or 0)
if saved:
    verdict(False, "the sender resumed from its checkpoint")
os._exit(0)
J
new - <<'J' &
import taketurns as tt
receiver = (endpoint := tt.Endpoint(tt.Key.from_file("key"), "127.0.0.1:7000", state_folder="receiver")).open_receiver("s", durable=True, no_rivals=True, at_least_once=True)
for _ in range(3):
    receiver.start_commit(receiver.receive().end)
J
new sender.py && new sender.py
conclude
