#!/bin/bash
# S7: a sender answers one ordinary seek after a restart, and goes on for 20,000 messages. Later its source changes, and
# the receiver loses its state. The changed message is handed over and acknowledged. The control has no early seek.
. "$(dirname "$0")/../lib/releases.sh"
cat >sender.py <<'J'
import sys, taketurns as tt
from check import *
source, first = [b"old %05d" % number for number in range(20_000)], sys.argv[1:]
endpoint = tt.Endpoint(tt.Key.from_file("key"), state_folder="sender")
sender = endpoint.open_sender("127.0.0.1:7000", "s", durable=True, no_rivals=True, seekable=True, timeout=10, accepts_new_peer=True,
                              resume_from=None if CONTROL else tt.Cursor())
def deliver(count):
    while True:
        try:
            for record in source[sender.queued.messages:count]: sender.send(record)
            return sender.flush()
        except tt.SeekRequestedError:
            before = b"".join(source[:sender.seek_request.messages])
            sender.seek(tt.Cursor(len(before) // 9, len(before), sender.show_source(0, before)))
if first: sys.exit(deliver(10))
time.sleep(1)
deliver(20_000)
source[0] = b"new 00000"
while sender.seek_request is None: time.sleep(0.05)
try:
    deliver(1)
    verdict(True, "a changed message took the place of an acknowledged one, and its flush succeeded")
except tt.DivergedError:
    verdict(False, "the changed message was refused")
J
cat >receiver.py <<'J'
import sys, taketurns as tt
endpoint = tt.Endpoint(tt.Key.from_file("key"), "127.0.0.1:7000", state_folder="receiver")
receiver = endpoint.open_receiver("s", durable=True, no_rivals=True, seekable=True, timeout=10)
while (end := receiver.receive().end).messages < int(sys.argv[1]): receiver.start_commit(end)
receiver.commit(end)
J
new receiver.py 10 &
new sender.py first || exit 2
wait
new sender.py &
new receiver.py 20000
sleep 1
rm -r receiver
new receiver.py 1 2>/dev/null
wait
conclude
