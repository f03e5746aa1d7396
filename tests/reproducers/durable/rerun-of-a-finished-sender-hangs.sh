#!/bin/bash
# S4, S11: a stream with no timeout is delivered, and both programs are run again, as after a kill just before their
# exit. The receiver finishes at once from its state and exits, so nobody is left to answer. The sender's finish now
# waits for the stream's whole timeout (Outbox::needs_no_peer is asked only then), which here is for ever. Release 0.2
# finishes after 1 s. The control keeps the receiver's process alive.
. "$(dirname "$0")/../lib/releases.sh"
cat >sender.py <<'J'
import math, sys, taketurns as tt
from check import *
endpoint = tt.Endpoint(tt.Key.from_file("key"), state_folder="sender")
sender = endpoint.open_sender("127.0.0.1:7000", "s", durable=True, no_rivals=True, timeout=math.inf, source_version="1")
for number in range(sender.queued.messages, 10): sender.send(b"%d" % number)
try:
    sender.finish(timeout=15)
    if sys.argv[1:]: verdict(False, "the rerun finished")
except tt.Error as error:
    verdict(True, f"the rerun of a delivered stream hangs: {type(error).__name__}: {error}")
J
cat >receiver.py <<'J'
import math, sys, taketurns as tt
from check import *
endpoint = tt.Endpoint(tt.Key.from_file("key"), "127.0.0.1:7000", state_folder="receiver")
receiver = endpoint.open_receiver("s", durable=True, no_rivals=True, timeout=math.inf, at_least_once=True)
while not (message := receiver.receive()).ended: receiver.commit(message.end)
receiver.commit(message.end)
if CONTROL and sys.argv[1:]: time.sleep(5)
J
new receiver.py &
new sender.py || exit 2
wait
new receiver.py rerun &
sleep 1
new sender.py rerun
wait
conclude
