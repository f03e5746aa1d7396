#!/bin/bash
# H12; O9. A job runs three times, and the sender's state folder is backed up. The job then starts on empty folders, and
# the operator restarts the sender on its backup. The receiver, which has no successor, fails with `fenced`.
# CONTROL=1 restarts the sender on its current folder.
exec "$(dirname "$0")/../lib/workers" <<'PY'
accept_new_peers()
def run(sender_folder, receiver_folder):
    target, source = Worker(B, receiver_folder), Worker(A, sender_folder)
    receiver, sender = target.receiver(**DURABLE), source.sender(B, **DURABLE)
    require(until(lambda: receiver.status().state == "flowing"))
    return target, source, receiver

for _ in range(3):
    target, source, _ = run("backup", "r")
    source.kill(), target.kill()
target, source, receiver = run("empty-s", "empty-r")
source.kill()
receiver.start("drain")
sender = Worker(A, "empty-s" if CONTROL else "backup").sender(B, **DURABLE, timeout=3)
result = attempt(lambda: sender.send(data=b"step") and sender.flush())
status = receiver.status()
verdict(status.code == "fenced", f"the sender's flush: {result}; the receiver is {status.state} {status.code}")
PY
