#!/bin/bash
# S12: `storage` is for a disk that is full, failing or hung. This one answers each sync in 50 ms. A receiver commits on
# 1,500 durable streams, which all keep flowing, and opens one more. That stream's read waits behind the others' saves,
# and FolderDisk::finish_read() counts the whole wait, unlike TimedDisk. So opening fails with "the disk has not
# answered". In the control the stream is opened before the commits.
. "$(dirname "$0")/../lib/releases.sh"
cc -shared -fPIC -o disk.so "$LIB/disk.c" -ldl || exit 2
cat >worker.py <<'J'
import sys, taketurns as tt
from check import *
role, names = sys.argv[1], [f"shard-{number}" for number in range(1500)]
endpoint = tt.Endpoint(tt.Key.from_file("key"), f"127.0.0.1:{7000 + (role == 'sender')}", state_folder=role)
if role == "sender":
    senders = [endpoint.open_sender("127.0.0.1:7000", name, durable=True, no_rivals=True) for name in names]
    for sender in senders:
        sender.send(b"step")
    hear("done")
    sys.exit()
receivers = [endpoint.open_receiver(name, durable=True, no_rivals=True, at_least_once=True) for name in names]
ends = [receiver.receive().end for receiver in receivers]
for receiver, end in [] if CONTROL else zip(receivers, ends):
    receiver.start_commit(end)
try:
    endpoint.open_receiver("one-more", durable=True, no_rivals=True, timeout=3, at_least_once=True).close()
    verdict(False, "the stream was opened")
except tt.StorageError as error:
    verdict(True, error)
for receiver, end in zip(receivers, ends):
    receiver.start_commit(end)
for receiver, end in zip(receivers, ends):
    receiver.commit(end)
tell("done")
J
new worker.py sender &
LD_PRELOAD=$PWD/disk.so DISK_PATH=.receiver DISK_CALLS=sync DISK_DELAY=50 new worker.py receiver
wait
conclude
