#!/bin/bash
# H4; S4, C3. A worker with a durable stream forks a child that only sleeps, and is then killed. Its restart cannot open
# the state folder. CONTROL=1 does not fork.
exec "$(dirname "$0")/../lib/workers" <<'PY'
Worker(B, "r").receiver(**DURABLE).start("drain")
first = Worker(A, "s")
sender = first.sender(B, **DURABLE)
require(sender.send(data=b"before") and sender.flush())
if not CONTROL:
    first.start("fork").result()
first.kill()

def restart():
    sender = Worker(A, "s").sender(B, **DURABLE)
    return sender.send(data=b"after") and sender.flush()

result = attempt(restart)
verdict(result is not True, f"the restarted worker's flush: {result}")
PY
