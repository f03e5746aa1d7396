#!/bin/bash
# A sender restarts on its own state folder, which lies on an overlay whose layers are on two file systems. Such a mount
# numbers its folders afresh, so the folder is taken for a copy. CONTROL=1 keeps the mount.
. "$(dirname "$0")/../lib/releases.sh"
cat >job.py <<'J'
import os, taketurns as tt
from check import *
key = tt.Key.from_file("key")
with tt.Endpoint(key, "127.0.0.1:7000", state_folder="r") as one, tt.Endpoint(key, state_folder="merged/s") as two:
    receiver = one.open_receiver("s", durable=True, no_rivals=True, at_least_once=True)
    sender = two.open_sender("127.0.0.1:7000", "s", durable=True, no_rivals=True, source_version="1")
    try:
        sender.send(b"step")
        receiver.commit(receiver.receive(timeout=10).end)
        verdict(False, f"{receiver.committed.messages} delivered")
    except tt.Error:
        verdict(True, sender.status.error)
J
mkdir lower upper work merged && mount -t tmpfs none lower || exit 2
overlay() { mount -t overlay none -o lowerdir=lower,upperdir=upper,workdir=work,xino=off merged || exit 2; }
overlay
new job.py
[ "$CONTROL" ] || { umount merged && overlay && mkdir merged/{a,b,c}; }
new job.py
conclude
