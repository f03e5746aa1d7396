#!/bin/bash
# A seekable stream delivers 10 records under release 0.2. Both ends are upgraded, and deliver 10 more. The receiver then
# loses its disk, and record 3 of the source has changed. The repair hands over the changed record in place of the one that was
# acknowledged. CONTROL=1 begins the stream on this build, which fails with `diverged`.
export OLD_TAKETURNS=${RELEASE_0_2:-${OLD_TAKETURNS:-}}
. "$(dirname "$0")/../lib/releases.sh"
cat >sender.py <<'J'
import sys, taketurns as tt
from stated import NO_RIVALS, SOURCE_VERSION, show_source
count, is_repair = int(sys.argv[1]), sys.argv[2:] == ["repair"]
records = [b"%03d" % number * 100 for number in range(count)]
if is_repair:
    records[3] = b"bad" * 100
endpoint = tt.Endpoint(tt.Key.from_file("key"), state_folder="sender")
sender = endpoint.open_sender("127.0.0.1:7000", "s", durable=True, **NO_RIVALS, seekable=True, timeout=8, **SOURCE_VERSION)
if count == 20: show_source(sender, 0, b"".join(records[:10]))  # The first run after the upgrade adds the version.
for _ in range(5):
    try:
        for record in records[sender.queued.messages:]:
            sender.send(record)
            sender.flush()
        sys.exit(print(f"the sender has flushed {count} records"))
    except tt.SeekRequestedError:
        before = records[:sender.seek_request.messages]
        sender.seek(tt.Cursor(len(before), 300 * len(before), sender.show_source(0, b"".join(before))))
    except tt.Error as error:
        sys.exit(f"the sender has failed: {error}")
J
cat >receiver.py <<'J'
import sys, taketurns as tt
from check import *
from stated import *
count, got = int(sys.argv[1]), []
endpoint = tt.Endpoint(tt.Key.from_file("key"), "127.0.0.1:7000", state_folder="receiver")
receiver = endpoint.open_receiver("s", durable=True, **NO_RIVALS, seekable=True, timeout=8, **ACCEPTS_NEW_PEER)
try:
    while receiver.committed.messages < count:
        message = receiver.receive()
        got.append(bytes(message.data[:3]))
        receiver.commit(message.end)
    outcome = "no error"
except tt.Error as error:
    outcome = type(error).__name__
if sys.argv[2:] == ["repair"]:
    verdict(b"bad" in got, f"the repair handed over {len(got)} records, {got.count(b'bad')} of them changed, and ended with {outcome}")
J
both() { "$1" receiver.py "${@:2}" & "$1" sender.py "${@:2}"; local status=$?; wait; return $status; }
both first 10 || exit 2
both new 20 || exit 2
rm -r receiver
both new 30 repair
conclude
