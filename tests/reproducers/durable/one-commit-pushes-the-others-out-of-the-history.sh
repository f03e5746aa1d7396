#!/bin/bash
# S4, S6: a sender repeats its steps from the start after each restart, and flushes after each. The receiver commits once
# in a step, so only four times in all. The sender is killed in step 3, when the receiver holds 9,000 of its messages,
# and once more after that step. Its flush after step 1 then fails with `aborted`, and does so at every later start:
# Inbox::commit has put each of the 9,000 messages into the history, which pushed the earlier commits out.
# The control leaves the first kill out.
. "$(dirname "$0")/../lib/releases.sh"
cat >sender.py <<'J'
import os, sys, taketurns as tt
from check import *
last = int(sys.argv[1])
endpoint = tt.Endpoint(tt.Key.from_file("key"), state_folder="sender")
sender = endpoint.open_sender("127.0.0.1:7000", "s", durable=True, no_rivals=True, timeout=4, resume_from=tt.Cursor())
try:
    for number in range(1, 40001):
        sender.send(b"%08d" % number)
        if number % 10000 == 0: sender.flush()
        if number == last: hear(f"has-{last}"), os._exit(0)
    sender.finish()
    verdict(False, "the sender repeated its steps and finished")
except tt.Error as error:
    verdict(True, f"after message {number}: {type(error).__name__}: {error}")
J
cat >receiver.py <<'J'
import taketurns as tt
from check import *
endpoint = tt.Endpoint(tt.Key.from_file("key"), "127.0.0.1:7000", state_folder="receiver")
receiver = endpoint.open_receiver("s", durable=True, no_rivals=True, at_least_once=True)
while not (message := receiver.receive()).ended:
    if message.end.messages % 10000 == 0: receiver.commit(message.end)
    if message.end.messages % 1000 == 0: tell(f"has-{message.end.messages}")
receiver.commit(message.end)
J
new receiver.py 2>/dev/null &
[ "${CONTROL:-0}" != 0 ] || new sender.py 29000
new sender.py 31000
new sender.py 0
conclude
