#!/bin/bash
# S3, S7: a stream was open but empty under release 0.2, and carries its first bytes after the upgrade, so it has the
# fingerprint. The receiver saves its own cursor, and its state folder is restored from a backup of before the upgrade.
# That file's format turns both ends to the CRC, although the sender's state knows better, and its repeated messages
# fail both ends with `diverged`. The control opens the stream on this build.
. "$(dirname "$0")/../lib/releases.sh"
cat >sender.py <<'J'
import sys, taketurns as tt
from stated import NO_RIVALS
from check import *
endpoint, stop = tt.Endpoint(tt.Key.from_file("key"), state_folder="sender"), int(sys.argv[1])
sender = endpoint.open_sender("127.0.0.1:7000", "s", durable=True, **NO_RIVALS, timeout=5, resume_from=tt.Cursor())
time.sleep(2)
try:
    for number in range(stop): sender.send(b"%03d" % number)
    sender.flush()
    if stop == 40: verdict(False, "the stream resumed")
except tt.Error as error:
    verdict(True, f"with the same bytes: {type(error).__name__}: {error}")
J
cat >receiver.py <<'J'
import json, os, sys, time, taketurns as tt
from stated import *
cursor = tt.Cursor(*json.load(open("cursor"))) if os.path.exists("cursor") else tt.Cursor()
endpoint = tt.Endpoint(tt.Key.from_file("key"), "127.0.0.1:7000", state_folder="receiver")
receiver = endpoint.open_receiver("s", durable=True, **NO_RIVALS, timeout=5, resume_from=cursor, **ACCEPTS_NEW_PEER)
time.sleep(2)
while cursor.messages < int(sys.argv[1]):
    json.dump(cursor := receiver.receive().end, open("cursor", "w"))
    receiver.commit(cursor)
J
step() {
  "$1" receiver.py "$2" 2>/dev/null &
  "$1" sender.py "$2"
  wait
}
step first 0
cp -a receiver backup
step new 20
rm -r receiver && mv backup receiver
step new 40
conclude
