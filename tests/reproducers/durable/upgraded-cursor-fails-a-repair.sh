#!/bin/bash
# S5, S7: a seekable sender saves its own cursor under release 0.2. After the upgrade both state folders are empty, so it
# seeks back to the start, and digests with the fingerprint. When the repair reaches its saved cursor, which holds a CRC,
# both ends fail with `diverged`, although no byte differs (KnownPrefix). The control begins the stream on this build.
. "$(dirname "$0")/../lib/releases.sh"
cat >sender.py <<'J'
import json, os, sys, taketurns as tt
from stated import NO_RIVALS, SOURCE_VERSION
from check import *
cursor, stop = tt.Cursor(*json.load(open("cursor"))) if os.path.exists("cursor") else None, int(sys.argv[1])
endpoint = tt.Endpoint(tt.Key.from_file("key"), state_folder="sender")
sender = endpoint.open_sender("127.0.0.1:7000", "s", durable=True, **NO_RIVALS, seekable=True, timeout=5, resume_from=cursor, **SOURCE_VERSION)
while True:
    try:
        for number in range(sender.queued.messages, stop): sender.send(b"%03d" % number)
        sender.flush()
        json.dump(sender.acknowledged, open("cursor", "w"))
        if cursor: verdict(False, "the receiver was repaired")
        break
    except tt.SeekRequestedError:
        sender.seek(tt.Cursor())
    except tt.Error as error:
        sys.exit(verdict(True, f"with the same bytes: {type(error).__name__}: {error}"))
J
cat >receiver.py <<'J'
import sys, taketurns as tt
from stated import *
endpoint = tt.Endpoint(tt.Key.from_file("key"), "127.0.0.1:7000", state_folder="receiver")
receiver = endpoint.open_receiver("s", durable=True, **NO_RIVALS, seekable=True, timeout=5, **ACCEPTS_NEW_PEER)
for _ in range(int(sys.argv[1])): receiver.commit(receiver.receive().end)
J
first receiver.py 20 &
first sender.py 20 || exit 2
wait
rm -r sender receiver
new receiver.py 40 2>/dev/null &
new sender.py 40
wait
conclude
