#!/bin/bash
# B1. Both ends of a job are frozen, and its launcher starts attempt 1 on other hosts. The receiver's name lists both hosts.
# The new pair delivers step 2. The new receiver then restarts on an empty folder with its application's cursor, and is told
# the attempts again, while its sender is down. The old pair wakes within its timeout. The name still lists
# the old receiver, so a second step 2 is handed over and acknowledged.
# The old pair also has an ephemeral stream. UNATTACHED=1 needs no restart: the new sender only starts late.
# CONTROL=1 gives all ends an attempts_folder.
exec "$(dirname "$0")/../lib/workers" <<'PY'
share_attempts() if CONTROL else count_attempts()
D, NEXT = "127.0.0.5", {} if CONTROL else {"attempt": 1, "peer_attempt": 1}
shell(f"echo '{B} worker\n{D} worker' >hosts && mount --bind hosts /etc/hosts")
shell("echo 'multi on' >host.conf && mount --bind host.conf /etc/host.conf")
old_pair = Worker(A, "s"), Worker(B, "r")
old_receiver = old_pair[1].receiver(**DURABLE)
old_receiver.start("drain")
old_sender = old_pair[0].sender(f"worker:{PORT}", **DURABLE)
require(old_sender.send(data=b"step 1") and old_sender.flush())
old_pair[1].receiver("log")
old_pair[0].sender(f"worker:{PORT}", "log")
sleep(0.5)
for worker in old_pair:
    worker.pause()
shell("cp -a s s2 && cp -a r r2")
new_pair = Worker(C, "s2"), Worker(D, "r2")
receiver = new_pair[1].receiver(**DURABLE, **NEXT)
receiver.start("drain")

def deliver():
    sender = new_pair[0].sender(f"worker:{PORT}", **DURABLE, **NEXT)
    return sender.send(data=b"step 2") and sender.flush(wait=15)

if is_late := os.environ.get("UNATTACHED"):
    sleep(4)
else:
    require(deliver())
    cursor = receiver.committed()
    for worker in new_pair:
        worker.kill()
    Worker(D, "empty").receiver(**DURABLE, **NEXT, resume_from=cursor)
for worker in old_pair:
    worker.wake()
result = attempt(lambda: old_sender.send(data=b"stale step 2") and old_sender.flush())
stale = old_receiver.texts()[1:]
verdict(result is True or stale, f"the replaced sender's flush gave {result}, and the replaced receiver was handed {stale}")
PY
