#!/bin/bash
# B1, S15. A name lists a receiver and its standby. The job is frozen, and goes on from its application's cursor with the standby
# and a new sender. The old pair wakes. It also has an ephemeral stream, so its sender never asks the standby, and
# the old pair delivers and acknowledges other messages 4 to 6. CONTROL=1 leaves the ephemeral stream out.
exec "$(dirname "$0")/../lib/workers" <<'PY'
share_attempts()
def start_pair(sending, receiving, folder, **options):
    workers = Worker(sending, f"{folder}-sender"), Worker(receiving, f"{folder}-receiver")
    receiver = workers[1].receiver(**DURABLE, **options)
    receiver.start("drain")
    return workers, workers[0].sender(f"worker:{PORT}", **DURABLE, **options), receiver

def deliver(sender, text):
    sender.send(data=text, times=3)
    return sender.flush(wait=8)

shell(f"printf '{B} worker\\n{C} worker\\n' >hosts && mount --bind hosts /etc/hosts")
shell("echo 'multi on' >host.conf && mount --bind host.conf /etc/host.conf")
sleepers, old_sender, old_receiver = start_pair(A, B, "old")
require(deliver(old_sender, b"first"))
if not CONTROL:
    sleepers[1].receiver("log")
    sleepers[0].sender(f"worker:{PORT}", "log")
sleep(0.5)
place = old_receiver.committed()
for worker in sleepers:
    worker.pause()
_, new_sender, new_receiver = start_pair("127.0.0.5", C, "new", resume_from=place)
require(deliver(new_sender, b"new") and new_receiver.texts() == ["new"] * 3)
for worker in sleepers:
    worker.wake()
sleep(3)
attempt(deliver, old_sender, b"stale")
again, handed = old_sender.acknowledged().messages - 3, old_receiver.texts()[3:]
verdict(again or handed, f"the replaced sender is {old_sender.status().state}, with {again} more messages acknowledged; "
                         f"the replaced receiver was handed {handed}; the new sender is {new_sender.status().state}")
PY
