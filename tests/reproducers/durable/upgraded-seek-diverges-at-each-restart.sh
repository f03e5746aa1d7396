#!/bin/bash
# S4, S5: a seekable sender follows the manual, and answers a seek with show_source. Its stream began under release 0.2,
# was upgraded cleanly, and has since carried many messages on this build. Its sender is then killed before it hears of the
# receiver's last commit. Every later run fails with `diverged`, although no byte differs, and not only the first.
# The control begins the stream on this build.
. "$(dirname "$0")/../lib/releases.sh"
cat >sender.py <<'J'
import os, sys, taketurns as tt
from stated import NO_RIVALS, SOURCE_VERSION, show_source
from check import *
records = [b"%03d" % number * 100 for number in range(40)]
endpoint = tt.Endpoint(tt.Key.from_file("key"), state_folder="sender")
sender = endpoint.open_sender("127.0.0.1:7000", "s", durable=True, **NO_RIVALS, seekable=True, timeout=10, **SOURCE_VERSION)
if sys.argv[1] == "crash": show_source(sender, 0, b"".join(records[:10]))  # The first run after the upgrade adds the version.
if sys.argv[1] != "resume":
    for record in records[sender.queued.messages : 10 if sys.argv[1] == "begin" else 20]: sender.send(record)
    sender.flush()
    if sys.argv[1] == "crash":
        for record in records[20:30]: sender.send(record)
        hear("has-30")
    os._exit(0)
while True:
    try:
        for record in records[sender.queued.messages:]:
            sender.send(record)
            sender.flush()
        sender.finish()
        sys.exit(verdict(False, f"the stream resumed and finished in run {sys.argv[2]}"))
    except tt.SeekRequestedError:
        count = sender.seek_request.messages
        before = b"".join(records[:count])
        sender.seek(tt.Cursor(count, len(before), sender.show_source(0, before)))
    except tt.DivergedError as error:
        sys.exit(3 if sys.argv[2] != "3" else verdict(True, f"in each of 3 runs with the same bytes: {error}"))
J
cat >receiver.py <<'J'
import os, sys, taketurns as tt
from stated import NO_RIVALS
from check import *
endpoint = tt.Endpoint(tt.Key.from_file("key"), "127.0.0.1:7000", state_folder="receiver")
receiver = endpoint.open_receiver("s", durable=True, **NO_RIVALS, seekable=True, timeout=10)
while not (message := receiver.receive()).ended:
    if sys.argv[1] == "crash" and message.end.messages > 20:
        if message.end.messages < 30: continue
        tell("has-30"); hear("sender-is-dead"); receiver.start_commit(message.end)
        while receiver.committed != message.end: time.sleep(0.01)
        sys.exit()
    receiver.commit(message.end)
    if sys.argv[1] == "begin" and message.end.messages == 10:
        hear("upgrade"); os._exit(0)
receiver.commit(message.end)
J
first receiver.py begin &
first sender.py begin || exit 2
touch note-upgrade
wait
new receiver.py crash &
new sender.py crash || exit 2
touch note-sender-is-dead
wait
new receiver.py resume 2>/dev/null &
new sender.py resume 1 || new sender.py resume 2 || new sender.py resume 3
wait
conclude
