#!/bin/bash
# S11: a stream was delivered whole under release 0.2, and both programs are run again after the upgrade. Format 1 names no
# receiver, and the sender's finish failed with `peer_silent` on every rerun. The control delivers it on this build.
. "$(dirname "$0")/../lib/releases.sh"
cat >sender.py <<'J'
import sys, taketurns as tt
from check import *
from stated import *
endpoint = tt.Endpoint(tt.Key.from_file("key"), state_folder="sender")
sender = endpoint.open_sender("127.0.0.1:7000", "s", durable=True, **NO_RIVALS, timeout=4, **SOURCE_VERSION)
if sys.argv[1:] == ["rerun 1"]: show_source(sender, 0, b"0123456789")  # The first run after the upgrade adds the version.
try:
    for number in range(sender.queued.messages, 10): sender.send(b"%d" % number)
    sender.finish()
    if sys.argv[1:]: verdict(False, f"{sys.argv[1]} finished")
except tt.Error as error:
    verdict(True, f"{sys.argv[1]} of a delivered stream: {type(error).__name__}: {error}")
J
cat >receiver.py <<'J'
import taketurns as tt
from stated import *
endpoint = tt.Endpoint(tt.Key.from_file("key"), "127.0.0.1:7000", state_folder="receiver")
receiver = endpoint.open_receiver("s", durable=True, **NO_RIVALS, timeout=4, **AT_LEAST_ONCE)
while not (message := receiver.receive()).ended: receiver.commit(message.end)
receiver.commit(message.end)
J
first receiver.py &
first sender.py || exit 2
wait
for rerun in 1 2; do
  new receiver.py &
  new sender.py "rerun $rerun"
  wait $! || exit 1
done
conclude
