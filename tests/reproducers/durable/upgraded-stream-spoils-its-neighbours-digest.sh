#!/bin/bash
# B1, S4, S5: one endpoint sends the same log to two replicas. The first stream began under release 0.2, and the second
# after the upgrade. At a restart both stand at the same record, and the sender checks its source as the manual says. It
# must match the new stream's digest, and never the old one's CRC. The control begins both streams on this build.
. "$(dirname "$0")/../lib/releases.sh"
cat >job.py <<'J'
import sys, threading, taketurns as tt
from stated import NO_RIVALS, show_source
from check import *
records = [b"%03d" % number * 100 for number in range(10)]
key, step, replicas = tt.Key.from_file("key"), sys.argv[1], sys.argv[2:]
def replica(name):
    with tt.Endpoint(key, f"127.0.0.1:{name}", state_folder=name) as endpoint:
        receiver = endpoint.open_receiver(name, durable=True, **NO_RIVALS, seekable=True, timeout=10)
        while receiver.committed.messages < len(records): receiver.commit(receiver.receive().end)
        is_over.wait()
is_over = threading.Event()
threads = [threading.Thread(target=replica, args=(name,)) for name in replicas]
for thread in threads: thread.start()
try:
    with tt.Endpoint(key, state_folder="sender") as endpoint:
        senders = [endpoint.open_sender(f"127.0.0.1:{name}", name, durable=True, **NO_RIVALS, seekable=True) for name in replicas]
        matches = [endpoint.extend_digest(0, b"".join(records[:s.queued.messages])) == s.queued.digest for s in senders]
        if step == "check": sys.exit(verdict(matches != [CONTROL, True], f"the unchanged source matches each stream: {matches}"))
        for sender in senders:
            show_source(sender, 0, b"".join(records[:sender.queued.messages]))
            for record in records[sender.queued.messages:]: sender.send(record)
            sender.flush()
finally:
    is_over.set()
J
first job.py send 7000 || exit 2
new job.py send 7000 7001 || exit 2
new job.py check 7000 7001
conclude
