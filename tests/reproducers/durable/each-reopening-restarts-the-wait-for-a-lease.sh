#!/bin/bash
# S4, S22. A sender is killed, and restarts on a copy of its folder, which should cost 3.25 s once. Its receiver is a job that
# opens the stream, takes what comes within 2 s, closes it, and looks again. Each opening begins the wait for the dead sender's
# lease anew, so nothing is ever delivered again. CONTROL=1 restarts the sender in its own folder.
exec "$(dirname "$0")/../lib/workers" <<'PY'
accept_new_peers()
def look(worker):
    receiver = worker.receiver(**DURABLE)
    message = attempt(receiver.receive, wait=2)
    if message != "deadline":
        receiver.commit(place=message.end)
    receiver.close()
    return message != "deadline"

receiving, old = Worker(B, "r"), Worker(A, "s")
require(old.sender(B, **DURABLE).send(data=b"step 1") and look(receiving))
old.kill()
shell("cp -a s copy")
require(Worker(A, "s" if CONTROL else "copy").sender(B, **DURABLE).send(data=b"step 2"))
restarted = now()
has_come = any(look(receiving) for _ in range(10))
verdict(not has_come, f"{now() - restarted:.1f} s after the sender's restart, step 2 has {'' if has_come else 'not '}come")
PY
