#!/bin/bash
# Both state folders are backed up after step 1. Step 2 is acknowledged, and both folders are then restored. A receiver
# that says nothing of its position got step 2 again, and nothing reported that. It must be refused, and must get nothing
# once it gives the cursor that its application had saved. CONTROL=1 gives that cursor at once.
exec "$(dirname "$0")/../lib/workers" <<'PY'
accept_new_peers()
def run(steps, cursor):
    target, source = Worker(B, "r"), Worker(A, "s")
    try:
        receiver = target.receiver(**DURABLE, resume_from=cursor, at_least_once=0)
        sender = source.sender(B, **DURABLE)
        receiver.start("drain")
        for step in range(sender.queued().messages, steps):
            require(sender.send(data=f"step {step + 1}".encode()))
        require(sender.flush())
        return receiver.texts(), receiver.committed()
    finally:
        source.kill(), target.kill()

_, cursor = run(1, START)
shell("mkdir backup && cp -a r s backup")
first, cursor = run(2, cursor)
shell("rm -r r s && cp -a backup/* .")
try:
    again, _ = run(2, cursor if CONTROL else None)
except Failure as failure:
    require("resume_from" in str(failure), failure)
    again, _ = run(2, cursor)
verdict(bool(again), f"before the restore the receiver got {first}, and after it {again}")
PY
