#!/bin/bash
# S4, S10: a durable sender watches for each message's acknowledgement, as an asyncio task does, while it computes the
# next. That takes longer than the timeout, and the receiver commits every second message. The first run works. A rerun
# of the same steps from a checkpoint fails both ends with `aborted`, though it would go on and the receiver remembers
# its commit. In the control the rerun has no watch.
exec "$(dirname "$0")/../lib/workers" <<'PY'
def run(watches):
    worker = Worker(A, "s")
    sender = worker.sender(B, resume_from=START, timeout=2, **DURABLE)
    sender.send(data=b"first")
    if watches:
        sender.watch_acknowledged(place=sender.queued())
    sleep(3.5)
    result = attempt(lambda: sender.send(data=b"second") and sender.flush())
    worker.kill()
    return result


Worker(B, "r").receiver(**DURABLE).start("drain", every=2)
require(run(watches=True) is True)
result = run(watches=not CONTROL)
verdict(result is not True, f"the rerun's flush: {result}")
PY
