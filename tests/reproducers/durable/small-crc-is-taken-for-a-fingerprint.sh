#!/bin/bash
# B1, S3, S4, O8: a receiver of release 0.2 saves its cursor with each message's effect, and commits in batches. Both
# ends are stopped between two commits, and upgraded. One CRC in 4,096 is small enough to be a fingerprint. If the saved
# cursor has such a one, both ends fail with `diverged`, although no byte differs. In "early" nothing had been
# committed, and in "wiped" the sender has lost its state. The control begins the stream on this build.
. "$(dirname "$0")/../lib/releases.sh"
cat >sender.py <<'J'
import os, sys, taketurns as tt
from stated import NO_RIVALS
from check import *
name, phase = sys.argv[1:]
endpoint = tt.Endpoint(tt.Key.from_file("key"), state_folder=f"sender-{name}")
sender = endpoint.open_sender("127.0.0.1:7000", name, durable=True, **NO_RIVALS, timeout=5)
try:
    for number in range(sender.queued.messages, 30000): sender.send(b"record %d" % number)
    if phase == "crash":
        hear(name)
        os._exit(0)
    sender.finish()
    verdict(False, f"{name}: the stream resumed and finished")
except tt.Error as error:
    verdict(True, f"{name}: with the same bytes: {type(error).__name__}: {error}")
J
cat >receiver.py <<'J'
import json, os, sys, taketurns as tt
from check import *
from stated import *
name, phase = sys.argv[1:]
saved = tt.Cursor(*json.loads(hear(name))) if phase == "resume" else tt.Cursor()
endpoint = tt.Endpoint(tt.Key.from_file("key"), "127.0.0.1:7000", state_folder=f"receiver-{name}")
receiver = endpoint.open_receiver(name, durable=True, **NO_RIVALS, timeout=5, resume_from=saved, **ACCEPTS_NEW_PEER)
while not (message := receiver.receive()).ended:
    if name == "wiped" and message.end.messages == 10: receiver.commit(message.end)
    if phase == "crash" and message.end.messages > 10 and message.end.digest < 2**52:
        tell(name, json.dumps(message.end))
        os._exit(0)
receiver.commit(message.end)
J
for name in early wiped; do
  first receiver.py $name crash &
  first sender.py $name crash || exit 2
  wait
  [ $name = early ] || rm -r "sender-$name"
  new receiver.py $name resume 2>/dev/null &
  new sender.py $name resume 2>/dev/null
  wait
done
conclude
