#!/bin/bash
# S7: "After a seek back, each of the last 8,192 messages is checked before it is sent again." 1,000 messages are
# committed at once. The receiver loses its state, and the restarted sender repeats them with a flush after each, but its
# first message has changed. That one is handed over and acknowledged. The control commits every 100 messages.
. "$(dirname "$0")/../lib/releases.sh"
cat >sender.py <<'J'
import sys, taketurns as tt
from check import *
endpoint = tt.Endpoint(tt.Key.from_file("key"), state_folder="sender")
sender = endpoint.open_sender("127.0.0.1:7000", "s", durable=True, no_rivals=True, seekable=True, timeout=4, resume_from=tt.Cursor())
if sys.argv[1] == "first":
    for number in range(1000):
        sender.send(b"old %03d" % number)
        if CONTROL and number % 100 == 99: sender.flush()
    sys.exit(sender.flush())
try:
    sender.send(b"new 000")
    sender.flush()
    verdict(True, "a changed message took the place of an acknowledged one, and its flush succeeded")
except tt.DivergedError:
    verdict(False, "the changed message was refused")
except tt.SeekRequestedError:
    verdict(sender.seek_request.messages != 1000, f"the source must be proven at message {sender.seek_request.messages}")
J
cat >receiver.py <<'J'
import sys, taketurns as tt
from check import *
from stated import *
endpoint = tt.Endpoint(tt.Key.from_file("key"), "127.0.0.1:7000", state_folder="receiver")
receiver, count = endpoint.open_receiver("s", durable=True, no_rivals=True, seekable=True, timeout=4, **ACCEPTS_NEW_PEER), int(sys.argv[1])
for number in range(1, count + 1):
    end = receiver.receive().end
    if number == count or CONTROL and number % 100 == 0: receiver.commit(end)
J
new receiver.py 1000 &
new sender.py first || exit 2
wait
rm -r receiver
new receiver.py 1 2>/dev/null &
new sender.py again
wait
conclude
