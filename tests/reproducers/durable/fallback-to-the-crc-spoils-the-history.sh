#!/bin/bash
# S3, S4, S7: the receiver saves its own cursor, the sender always repeats from the start, and the upgrade from release
# 0.2 gives them empty state folders. The sender falls back to the CRC and goes on. But Outbox::verify_position leaves
# fingerprints in `replayed_`, which are saved as the history of a CRC stream. So every later restart of the sender fails
# both ends with `diverged`, although no byte differs. The control begins the stream on this build.
. "$(dirname "$0")/../lib/releases.sh"
cat >sender.py <<'J'
import sys, taketurns as tt
from check import *
endpoint = tt.Endpoint(tt.Key.from_file("key"), state_folder="sender")
sender = endpoint.open_sender("127.0.0.1:7000", "s", durable=True, timeout=5, resume_from=tt.Cursor())
try:
    for number in range(int(sys.argv[1])):
        sender.send(b"%03d" % number)
        time.sleep(0.05)
    sender.flush()
    if sys.argv[1] == "40": verdict(False, "the sender repeated its messages and went on")
except tt.Error as error:
    verdict(True, f"run of {sys.argv[1]} messages, with the same bytes: {type(error).__name__}: {error}")
J
cat >receiver.py <<'J'
import json, os, sys, taketurns as tt
cursor = tt.Cursor(*json.load(open("cursor"))) if os.path.exists("cursor") else tt.Cursor()
endpoint = tt.Endpoint(tt.Key.from_file("key"), "127.0.0.1:7000", state_folder="receiver")
receiver = endpoint.open_receiver("s", durable=True, timeout=5, resume_from=cursor)
while cursor.messages < int(sys.argv[1]):
    json.dump(cursor := receiver.receive().end, open("cursor", "w"))
    receiver.start_commit(cursor)
receiver.commit(cursor)
J
step() {
  "$1" receiver.py "$2" 2>/dev/null &
  "$1" sender.py "$2"
  wait
}
step first 20
rm -r sender receiver
step new 30
step new 40
conclude
