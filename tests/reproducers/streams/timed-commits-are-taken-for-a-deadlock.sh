#!/bin/bash
# S8, S10: a single-threaded receiver polls with a deadline, and commits on a timer that is longer than the stream's
# timeout. The sender flushes. Nobody is deadlocked, and release 0.2 ends well, but both ends now fail with `aborted`:
# a receive with a deadline counts as waiting for another message (Inbox::wants_more). The control sleeps between polls.
. "$(dirname "$0")/../lib/releases.sh"
cat >sender.py <<'J'
import taketurns as tt
from check import *
sender = tt.Endpoint(tt.Key.from_file("key")).open_sender("127.0.0.1:7000", "s", timeout=3)
try:
    sender.send(b"record")
    sender.flush()
    sender.finish()
    verdict(False, "the flush waited for the timed commit")
except tt.Error as error:
    verdict(True, f"{type(error).__name__}: {error}")
J
cat >receiver.py <<'J'
import taketurns as tt
from check import *
receiver = tt.Endpoint(tt.Key.from_file("key"), "127.0.0.1:7000").open_receiver("s", timeout=3)
last = receiver.receive()
checkpoint = time.monotonic() + 6
while not last.ended:
    try:
        last = receiver.receive(timeout=0 if CONTROL else 0.5)
    except tt.DeadlineError:
        if CONTROL: time.sleep(0.5)
    if last.ended or time.monotonic() > checkpoint: receiver.commit(last.end)
J
new receiver.py 2>/dev/null &
new sender.py
wait
conclude
