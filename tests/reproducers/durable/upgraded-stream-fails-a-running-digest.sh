#!/bin/bash
# The changelog says that extend_digest matches the cursors of a stream from an earlier release while it is open. It
# matches only the cursor at opening and that of the last seek. A receiver that checks each message against
# `message.end`, which works under release 0.2, finds every intact message wrong after the upgrade. The control begins
# the stream on this build.
. "$(dirname "$0")/../lib/releases.sh"
cat >job.py <<'J'
import sys, taketurns as tt
from check import *
from stated import *
key = tt.Key.from_file("key")
with tt.Endpoint(key, "127.0.0.1:7000", state_folder="receiver") as one, tt.Endpoint(key, state_folder="sender") as two:
    receiver = one.open_receiver("s", durable=True, **NO_RIVALS, timeout=10, **AT_LEAST_ONCE)
    sender = two.open_sender("127.0.0.1:7000", "s", durable=True, **NO_RIVALS, timeout=10, **SOURCE_VERSION)
    show_source(sender, 0, b"".join(b"%03d" % number * 100 for number in range(sender.queued.messages)))
    digest, wrong = receiver.committed.digest, 0
    for number in range(10):
        sender.send(b"%03d" % number * 100)
        message = receiver.receive()
        digest = one.extend_digest(digest, message.data)
        wrong += digest != message.end.digest
        receiver.commit(message.end)
    sender.flush()
if sys.argv[1] == "begin": sys.exit(wrong)
sys.exit(verdict(wrong > 0, f"{wrong} of 10 intact messages did not match their cursors"))
J
first job.py begin || exit 2
new job.py resume
conclude
