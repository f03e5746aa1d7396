#!/bin/bash
# S4, S11: a durable stream of 20,000 messages was delivered whole. Both ends run again, and the sender queues its source
# from the start, with no flush, which takes longer than the stream's timeout. It should finish, as it does if it is quicker.
# The control reads the source quickly.
. "$(dirname "$0")/../lib/releases.sh"
cat >sender.py <<'J'
import sys, taketurns as tt
from check import *
is_rerun = sys.argv[1] == "again"
endpoint = tt.Endpoint(tt.Key.from_file("key"), state_folder="sender")
sender = endpoint.open_sender("127.0.0.1:7000", "s", durable=True, no_rivals=True, timeout=3, resume_from=tt.Cursor())
try:
    for number in range(20000):
        sender.send(b"record %d" % number)
        if is_rerun and not CONTROL and number % 100 == 0: time.sleep(0.04)
    sender.finish()
    if is_rerun: verdict(False, "the delivered stream finished again")
except tt.Error as error:
    if not is_rerun: raise
    verdict(True, f"at message {number} of a delivered stream: {type(error).__name__}: {error}")
J
cat >receiver.py <<'J'
import taketurns as tt
endpoint = tt.Endpoint(tt.Key.from_file("key"), "127.0.0.1:7000", state_folder="receiver")
receiver = endpoint.open_receiver("s", durable=True, no_rivals=True, at_least_once=True)
while not (message := receiver.receive()).ended: receiver.start_commit(message.end)
receiver.commit(message.end)
J
new receiver.py &
new sender.py first || exit 2
wait
new receiver.py &
new sender.py again 2>/dev/null
conclude
