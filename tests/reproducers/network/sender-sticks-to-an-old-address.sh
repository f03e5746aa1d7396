#!/bin/bash
# S4, N8. A durable receiver restarts at a new address, and its name follows. Another worker of the job, which has no such
# stream, gets the old address. The sender never looks the name up again, and fails with peer_silent, as does its reopened
# stream. CONTROL=1 leaves the old address unused.
exec "$(dirname "$0")/../lib/workers" <<'PY'
def name(address):
    with open("hosts", "w") as hosts:
        hosts.write(f"127.0.0.1 localhost\n{address} worker1\n")

def step():
    return attempt(lambda: sender.send(data=b"step") and sender.flush())

name(B)
shell("mount --bind hosts /etc/hosts")
target, source = Worker(B, "r"), Worker(A, "s")
target.receiver(**DURABLE).start("drain")
sender = source.sender(f"worker1:{PORT}", **DURABLE, timeout=6)
require(step() is True)
target.kill()
name(C)
if not CONTROL:
    Worker(B, "other")
Worker(C, "r").receiver(**DURABLE).start("drain")
first = step()
sender.close()
sender = source.sender(f"worker1:{PORT}", **DURABLE, timeout=6)
verdict(first is not True, f"the flush after the receiver's move: {first}, and after reopening the stream: {step()}")
PY
