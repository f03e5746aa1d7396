#!/bin/bash
# B1, S3, S4, S7: a stream began under release 0.2, and after the upgrade its sender starts before the receiver's CRC,
# which proves nothing. Nothing may be acknowledged to it. It must fail with `diverged` and be given the receiver's
# cursor, and must resume from there, also after further restarts, with each step delivered once. The control starts at
# that cursor.
. "$(dirname "$0")/../lib/releases.sh"
cat >receiver.py <<'J'
import json, os, sys, taketurns as tt
from check import *
from stated import *
case, last = sys.argv[1], int(sys.argv[2])
cursor = tt.Cursor(*json.loads(hear(case))) if was_told(case) else tt.Cursor()
with tt.Endpoint(tt.Key.from_file("key"), "127.0.0.1:7000", state_folder="receiver") as endpoint:
    receiver = endpoint.open_receiver("s", durable=True, **NO_RIVALS, resume_from=cursor, **ACCEPTS_NEW_PEER)
    while cursor.messages < last:
        message = receiver.receive(timeout=15)
        if bytes(message.data) != b"%03d" % cursor.messages: verdict(True, f"{case}: step {cursor.messages} is wrong")
        tell(case, json.dumps(cursor := message.end))
        if case == "uncommitted" and cursor.messages == 20: os._exit(0)
        receiver.commit(cursor)
J
cat >begin.py <<'J'
import json, os, sys, taketurns as tt
from stated import NO_RIVALS, SOURCE_VERSION
from check import *
case = sys.argv[1]
sender = tt.Endpoint(tt.Key.from_file("key"), state_folder="sender").open_sender("127.0.0.1:7000", "s", durable=True, **NO_RIVALS, **SOURCE_VERSION)
for number in range(20):
    if number == 10: tell("checkpoint", json.dumps(sender.acknowledged))
    sender.send(b"%03d" % number)
    if number < 19: sender.flush()
hear(f"{case}-has-begun")
os._exit(0)
J
cat >resume.py <<'J'
import json, re, sys, taketurns as tt
from stated import NO_RIVALS, SOURCE_VERSION
from check import *
case = sys.argv[1]
def run(start, stop):
    """Flushes each step. Returns the error, and how many steps were acknowledged."""
    with tt.Endpoint(tt.Key.from_file("key"), state_folder="sender") as endpoint:
        sender = endpoint.open_sender("127.0.0.1:7000", "s", durable=True, **NO_RIVALS, timeout=10, resume_from=start, checks_source=True, **SOURCE_VERSION)
        for number in range(start.messages, stop):
            try:
                sender.send(b"%03d" % number)
                sender.flush()
            except tt.Error as error: return error, number - start.messages
        return None, stop - start.messages
cursor = tt.Cursor(*json.loads(hear(case)))
if not CONTROL:
    error, steps = run(tt.Cursor(*json.loads(hear("checkpoint"))) if case == "own-cursors" else tt.Cursor(), 30)
    given = re.search(r"messages (\d+), bytes (\d+), digest (\d+)", str(error))
    if steps or not isinstance(error, tt.DivergedError) or not given:
        sys.exit(verdict(True, f"{case}: {steps} steps were acknowledged, and then: {error}"))
    cursor = tt.Cursor(*map(int, given.groups()))
results = [run(cursor, stop) for stop in (30, 40)]
verdict(results != [(None, 10), (None, 20)], f"{case}: two runs from the receiver's cursor gave {results}")
J
for case in kept uncommitted sender-lost both-lost own-cursors; do
  rm -rf sender receiver
  { old receiver.py $case 20 && touch "note-$case-has-begun"; } &
  old begin.py $case || exit 2
  case $case in
    sender-lost) rm -r sender ;;
    both-lost | own-cursors) rm -r sender receiver ;;
  esac
  new receiver.py $case 40 &
  new resume.py $case || exit 2
  wait
done
conclude
