#!/bin/bash
# S7: a stream began under release 0.2, and its records end with their own CRC-64. After the upgrade its sender resumes
# from the application's checkpoint with a changed record, which must fail with `diverged`. It is acknowledged instead
# if either end opens at a cursor that its state file does not hold. The receiver does that after a kill between saving
# its cursor and committing it. The sender does it after losing its state folder. The control leaves the upgrade out.
. "$(dirname "$0")/../lib/releases.sh"
cat >sender.py <<'J'
import json, os, sys, taketurns as tt
from stated import NO_RIVALS, SOURCE_VERSION, show_source
from check import *
case, checkpoint, last, changed = sys.argv[1], *map(int, sys.argv[2:])
def record(number):
    body, crc = b"%03d %s" % (number, b"new" if number == changed else b"old"), 2**64 - 1
    for byte in body:
        crc ^= byte
        for _ in range(8): crc = crc >> 1 ^ (0xC96C5795D7870F42 if crc & 1 else 0)
    return body + (crc ^ 2**64 - 1).to_bytes(8, "little")
start = tt.Cursor(*json.load(open("checkpoint"))) if os.path.exists("checkpoint") else tt.Cursor()
endpoint = tt.Endpoint(tt.Key.from_file("key"), state_folder="sender")
sender = endpoint.open_sender("127.0.0.1:7000", "s", durable=True, **NO_RIVALS, timeout=3, resume_from=start, **SOURCE_VERSION)
if checkpoint == 10: show_source(sender, 0, b"".join(map(record, range(1, 6))))  # The first run after the upgrade adds the version.
try:
    for number in range(start.messages + 1, last + 1):
        sender.send(record(number))
        if number <= checkpoint or number == last: sender.flush()
        if number == checkpoint: json.dump(sender.acknowledged, open("checkpoint", "w"))
    if changed: verdict(True, f"{case}: record {changed} was acknowledged, but the receiver has another")
except tt.DivergedError:
    verdict(not changed, f"{case}: diverged")
except tt.PeerSilentError:
    pass
os._exit(0)
J
cat >receiver.py <<'J'
import json, os, sys, taketurns as tt
from stated import *
start = tt.Cursor(*json.load(open("cursor"))) if os.path.exists("cursor") else tt.Cursor()
endpoint = tt.Endpoint(tt.Key.from_file("key"), "127.0.0.1:7000", state_folder="receiver")
receiver = endpoint.open_receiver("s", durable=True, **NO_RIVALS, timeout=2, resume_from=start, **ACCEPTS_NEW_PEER)
try:
    while True:
        message = receiver.receive()
        json.dump(message.end, open("cursor", "w"))
        if message.end.messages == int(sys.argv[1]): break
        receiver.commit(message.end)
except tt.Error:
    pass
os._exit(0)
J
# The release, the record at which the receiver is killed, and the sender's arguments.
play() { "$1" receiver.py "$2" & "$1" sender.py "$case" "${@:3}"; wait; }
for case in no-trigger receiver-killed sender-state-lost; do
  rm -rf sender receiver checkpoint cursor
  play first 0 5 5 0
  play new "$([ $case = receiver-killed ] && echo 11 || echo 0)" 10 11 0
  [ $case != sender-state-lost ] || rm -r sender
  play new 0 0 30 11
done
conclude
