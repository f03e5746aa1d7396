#!/bin/bash
# S5: the receiver loses its state, and a seekable sender repairs it in smaller messages than the first time, with a
# flush after each. The digest holds "whatever the message sizes", and release 0.2 repairs it. Now the first message is
# held back until the old message's end is queued (KnownPrefix::lets_pass), so the flush fails with `aborted` at the
# timeout, on every try. The control keeps the size.
. "$(dirname "$0")/../lib/releases.sh"
cat >sender.py <<'J'
import sys, taketurns as tt
from check import *
source, size = bytes(range(250)) * 400, int(sys.argv[1])
endpoint = tt.Endpoint(tt.Key.from_file("key"), state_folder="sender")
sender = endpoint.open_sender("127.0.0.1:7000", "s", durable=True, no_rivals=True, seekable=True, timeout=4, source_version="1")
while True:
    try:
        while (at := sender.queued.bytes) < int(sys.argv[2]):
            sender.send(source[at:at + size])
            sender.flush()
        if at < len(source): sys.exit()
        sender.finish()
        sys.exit(verdict(False, "the receiver was repaired"))
    except tt.SeekRequestedError:
        place = sender.seek_request
        sender.seek(place._replace(digest=sender.show_source(0, source[:place.bytes])))
    except tt.Error as error:
        sys.exit(verdict(True, f"{type(error).__name__}: {error}"))
J
cat >receiver.py <<'J'
import sys, taketurns as tt
from stated import *
endpoint = tt.Endpoint(tt.Key.from_file("key"), "127.0.0.1:7000", state_folder="receiver")
receiver = endpoint.open_receiver("s", durable=True, no_rivals=True, seekable=True, timeout=4, **ACCEPTS_NEW_PEER)
while True:
    receiver.commit(end := receiver.receive().end)
    if end.ended or end.bytes == int(sys.argv[1]): break
J
new receiver.py 50000 &
new sender.py 10000 50000
wait
rm -r receiver
size=5000
[ "${CONTROL:-0}" = 0 ] || size=10000
new receiver.py -1 2>/dev/null &
new sender.py $size 100000
wait
conclude
