#!/bin/bash
# Both state folders are backed up after step 1. Step 2 is acknowledged, and both folders are then restored. The receiver
# gets step 2 again, and nothing reports that. CONTROL=1 gives the receiver the cursor that its application had saved.
exec "$(dirname "$0")/../lib/workers" <<'PY'
def run(steps, **resumption):
    target, source = Worker(B, "r"), Worker(A, "s")
    receiver, sender = target.receiver(**DURABLE, **resumption), source.sender(B, **DURABLE)
    receiver.start("drain")
    for step in range(sender.queued().messages, steps):
        require(sender.send(data=f"step {step + 1}".encode()))
    require(sender.flush())
    received, cursor = receiver.texts(), receiver.committed()
    source.kill(), target.kill()
    return received, cursor

run(1)
shell("mkdir backup && cp -a r s backup")
first, cursor = run(2)
shell("rm -r r s && cp -a backup/* .")
again, _ = run(2, resume_from=cursor if CONTROL else None)
verdict(bool(again), f"before the restore the receiver got {first}, and after it {again}")
PY
