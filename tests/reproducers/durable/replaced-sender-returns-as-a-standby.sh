#!/bin/bash
# A sender starts while its host is cut off, so it is replaced. The successor attaches and delivers, and the cut heals.
# The successor is then paused for 17 s, which is within the default timeout. The receiver knows that the first sender is the
# older, but admits it, hands over its stale message, and fences the successor. No state is lost. CONTROL=1 pauses it for 5 s.
exec "$(dirname "$0")/../lib/workers" <<'PY'
receiver = Worker(B, "r").receiver(**DURABLE)
receiver.start("drain")
drop(one_way(A, B), one_way(B, A))
old = Worker(A, "old").sender(B, **DURABLE)
old.send(data=b"step 1"), old.send(data=b"stale step 2")
sleep(1)
worker = Worker(C, "new")
successor = worker.sender(B, **DURABLE)
require(successor.send(data=b"step 1") and successor.flush())
drop()
worker.pause()
sleep(5 if CONTROL else 17)
worker.wake()
flushed = attempt(lambda: successor.send(data=b"step 2") and successor.flush())
until(lambda: len(receiver.texts()) > 1, 6)
texts = receiver.texts()
verdict("stale step 2" in texts, f"the successor's flush: {flushed}; the receiver was handed {texts}")
PY
