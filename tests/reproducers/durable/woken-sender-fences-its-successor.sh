#!/bin/bash
# S15. A sender opens a durable stream before its receiver is up, queues a message, and is paused. Its successor on
# another host attaches and delivers. The old sender wakes, takes the stream over, and the successor fails with `fenced`.
# If the old sender's message continues the stream, it is delivered. CONTROL=1 lets the old sender attach before its pause.
exec "$(dirname "$0")/../lib/workers" <<'PY'
def receive():
    receiver = Worker(B, "r").receiver(**DURABLE)
    receiver.start("drain")
    return receiver

receiver = receive() if CONTROL else None
old = Worker(A, "old")
stale = old.sender(B, **DURABLE, timeout=5)
require(stale.send(data=b"step 0"))
require(stale.flush()) if CONTROL else sleep(0.5)
old.pause()
receiver = receiver or receive()
successor = Worker(C, "new").sender(B, **DURABLE)
require(successor.send(data=b"step 0") and successor.flush())
old.wake()
attempt(lambda: stale.send(data=b"stale step 1") and stale.flush(wait=3))
result = attempt(lambda: successor.send(data=b"step 1") and successor.flush(wait=3))
texts = receiver.texts()
verdict(result is not True or "stale step 1" in texts, f"the receiver got {texts}; the successor's flush: {result}")
PY
