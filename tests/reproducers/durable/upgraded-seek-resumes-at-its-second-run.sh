#!/bin/bash
# B1, S4, S7: a seekable sender follows the manual, and answers a seek with show_source. Its stream began under release
# 0.2, both ends are upgraded, and the sender restarts behind the receiver. Its digest cannot match the CRC, so its first run
# fails. The receiver must keep waiting, and the second run must resume.
# The control begins the stream on this build.
. "$(dirname "$0")/../lib/releases.sh"
cat >sender.py <<'J'
import os, sys, taketurns as tt
from stated import NO_RIVALS, SOURCE_VERSION
from check import *
records = [b"%03d" % number * 100 for number in range(40)]
endpoint = tt.Endpoint(tt.Key.from_file("key"), state_folder="sender")
sender = endpoint.open_sender("127.0.0.1:7000", "s", durable=True, **NO_RIVALS, seekable=True, timeout=10, **SOURCE_VERSION)
if sys.argv[1] == "crash":
    for record in records[:10]: sender.send(record)
    sender.flush()
    for record in records[10:20]: sender.send(record)
    hear("has-20")
    os._exit(0)
while True:
    try:
        for record in records[sender.queued.messages:]:
            sender.send(record)
            sender.flush()
        sender.finish()
        sys.exit(verdict(False, "the stream resumed and finished"))
    except tt.SeekRequestedError:
        count = sender.seek_request.messages
        before = b"".join(records[:count])
        sender.seek(tt.Cursor(count, len(before), sender.show_source(0, before)))
    except tt.Error as error:
        if sys.argv[1] == "try" and not CONTROL and "is now its saved one" in str(error): sys.exit(3)
        sys.exit(verdict(True, f"with the same bytes: {type(error).__name__}: {error}"))
J
cat >receiver.py <<'J'
import sys, taketurns as tt
from stated import NO_RIVALS
from check import *
endpoint = tt.Endpoint(tt.Key.from_file("key"), "127.0.0.1:7000", state_folder="receiver")
receiver = endpoint.open_receiver("s", durable=True, **NO_RIVALS, seekable=True, timeout=10)
while not (message := receiver.receive()).ended:
    if sys.argv[1] == "crash" and message.end.messages > 10:
        if message.end.messages < 20: continue
        tell("has-20"); hear("sender-is-dead"); receiver.start_commit(message.end)
        while receiver.committed != message.end: time.sleep(0.01)
        sys.exit()
    receiver.commit(message.end)
receiver.commit(message.end)
J
first receiver.py crash &
first sender.py crash || exit 2
touch note-sender-is-dead
wait
new receiver.py resume 2>/dev/null &
new sender.py try || new sender.py resume
wait
conclude
