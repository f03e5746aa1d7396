#!/bin/bash
# A stream without a version delivers half of a file, as each stream of release 0.5 has. The file is replaced, and the
# sender is opened with the new file's true version. That was believed, and the receiver got half of each file.
# CONTROL=1 gives the first file its version too.
. "$(dirname "$0")/../lib/releases.sh"
cat >job.py <<'J'
import taketurns as tt
from check import *
key, held = tt.Key.from_file("key"), []

def run(source, count, version):
    with tt.Endpoint(key, "127.0.0.1:7000", state_folder="r") as one, tt.Endpoint(key, state_folder="s") as two:
        receiver = one.open_receiver("s", durable=True, no_rivals=True, resume_from=held[-1].end if held else tt.Cursor())
        sender = two.open_sender("127.0.0.1:7000", "s", durable=True, no_rivals=True, source_version=version)
        for at in range(sender.queued.bytes, count):
            sender.send(source[at:at + 1])
            held.append(receiver.receive(timeout=10))
            receiver.commit(held[-1].end)

run(b"aaaa", 2, "aaaa" if CONTROL else "")
try:
    run(b"bbbb", 4, "bbbb")
except tt.DivergedError as error:
    print(error)
got = b"".join(message.data for message in held)
verdict(got != b"aa", f"the receiver holds {got}")
J
new job.py
conclude
