#!/bin/bash
# S6 and O8: a sender flushes ten messages under release 0.2. After the upgrade it repeats them from the start, and
# flushes each again. They are within the last 8,192 commits, but format 1 kept no history, so the first flush fails
# with `aborted`, on every rerun. Release 0.2 fails alike. The control begins the stream on this build.
. "$(dirname "$0")/../lib/releases.sh"
cat >sender.py <<'J'
import sys, taketurns as tt
from check import *
endpoint = tt.Endpoint(tt.Key.from_file("key"), state_folder="sender")
sender = endpoint.open_sender("127.0.0.1:7000", "s", durable=True, timeout=4, resume_from=tt.Cursor())
try:
    for number in range(int(sys.argv[1])):
        sender.send(b"%d" % number)
        sender.flush()
    if sys.argv[2:]: verdict(False, "every flush succeeded")
except tt.Error as error:
    verdict(True, f"flush {number}: {type(error).__name__}: {error}")
J
cat >receiver.py <<'J'
import sys, time, taketurns as tt
endpoint = tt.Endpoint(tt.Key.from_file("key"), "127.0.0.1:7000", state_folder="receiver")
receiver = endpoint.open_receiver("s", durable=True, timeout=4)
try:
    for _ in range(10): receiver.commit(receiver.receive().end)
    time.sleep(1)
except tt.Error as error:
    print("the receiver:", error)
J
first receiver.py &
first sender.py 10 || exit 2
wait
new receiver.py &
new sender.py 20 rerun
wait
conclude
