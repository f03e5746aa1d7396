#!/bin/bash
# S3, S4, S7: both applications save their own cursors, and the upgrade from release 0.2 gives them empty state folders,
# as a new container would. The stream resumes, since the cursors are equal, and so continues a CRC with the fingerprint.
# No function gives that digest from the start. When the sender later repeats its messages from an earlier checkpoint,
# both ends fail with `diverged` for good, although no byte differs. The control begins the stream on this build.
. "$(dirname "$0")/../lib/releases.sh"
cat >sender.py <<'J'
import json, sys, taketurns as tt
from check import *
start, stop = sys.argv[1], int(sys.argv[2])
cursor = tt.Cursor(*json.load(open(f"checkpoint-{start}"))) if start != "0" else tt.Cursor()
endpoint = tt.Endpoint(tt.Key.from_file("key"), state_folder="sender")
sender = endpoint.open_sender("127.0.0.1:7000", "s", durable=True, timeout=5, resume_from=cursor)
try:
    for number in range(cursor.messages, stop):
        sender.send(b"%03d" % number)
        if number % 10 == 9 and (stop < 40 or number == 39):
            sender.flush()
            json.dump(sender.acknowledged, open(f"checkpoint-{number + 1}", "w"))
    if stop == 40: verdict(False, "the sender repeated its messages and went on")
except tt.Error as error:
    verdict(True, f"with the same bytes: {type(error).__name__}: {error}")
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
  "$1" receiver.py "$3" 2>/dev/null &
  "$1" sender.py "$2" "$3"
  wait
}
step first 0 20
rm -r sender receiver
step new 20 30
step new 10 40
conclude
