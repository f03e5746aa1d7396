#!/bin/bash
# S4, S5: one endpoint sends two different tables that begin with the same header. The first stream began under release
# 0.2, and the second after the upgrade. At a restart the first appends its table again, and the second answers its seek
# with show_source, record by record. It must not diverge. The control gives each table its own header.
. "$(dirname "$0")/../lib/releases.sh"
cat >sender.py <<'J'
import sys, taketurns as tt
from stated import NO_RIVALS, SOURCE_VERSION, show_source
from check import *
def table(name):
    return [f"id,{name if CONTROL else 'value'}\n".encode()] + [f"{number},{name}\n".encode() for number in range(20)]
endpoint = tt.Endpoint(tt.Key.from_file("key"), state_folder="sender")
senders = []
for name in sys.argv[1:]:
    start = tt.Cursor() if name == "new" else None
    sender = endpoint.open_sender("127.0.0.1:7000", name, durable=True, **NO_RIVALS, seekable=name == "new", resume_from=start, **SOURCE_VERSION)
    senders.append(sender)
    if name == "old": show_source(sender, 0, b"".join(table(name)[:sender.queued.messages]))
    while sender.status.state == "opening": time.sleep(0.01)
    if sender.seek_request is None:
        for record in table(name): sender.send(record)
        sender.flush()
        continue
    digest = 0
    for record in table(name): digest = sender.show_source(digest, record)
    sender.seek(tt.Cursor(21, sum(map(len, table(name))), digest))
    verdict(sender.status.state == "failed", f"after the seek the new stream is {sender.status.state}: {sender.status.error}")
J
cat >receiver.py <<'J'
import sys, taketurns as tt
from stated import NO_RIVALS
endpoint = tt.Endpoint(tt.Key.from_file("key"), "127.0.0.1:7000", state_folder="receiver")
receivers = [endpoint.open_receiver(name, durable=True, **NO_RIVALS, seekable=True) for name in sys.argv[1:]]
for receiver in receivers:
    while receiver.committed.messages < 21: receiver.commit(receiver.receive().end)
J
old receiver.py old &
old sender.py old || exit 2
wait
{ cat receiver.py; echo "while True: receivers[0].commit(receivers[0].receive().end)"; } >lasting.py
new lasting.py old new 2>/dev/null &
new sender.py new || exit 2
new sender.py old new 2>/dev/null
conclude
