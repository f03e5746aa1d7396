#!/bin/bash
# A sender's path has a delay of 0.6 s, as behind a full queue. Its successor starts 0.3 s later on a quick path, attaches
# and delivers. The first sender's delayed Offers make it seem the younger, so it takes the stream from its running successor,
# and its stale message is handed over. No state is lost, and nobody is frozen. CONTROL=1 starts the successor 1 s later.
exec "$(dirname "$0")/../lib/workers" <<'PY'
RELAY = "127.0.0.9"
receiver = Worker(B, "r").receiver(**DURABLE)
receiver.start("drain")
relay(RELAY, B, 600)
first, second = Worker(A, "old"), Worker(C, "new")
old = first.sender(RELAY, **DURABLE)
old.send(data=b"step 1"), old.send(data=b"stale step 2")
sleep(1 if CONTROL else 0.3)
successor = second.sender(B, **DURABLE)
require(successor.send(data=b"step 1") and successor.flush())
until(lambda: len(receiver.texts()) > 1, 12)
flushed = attempt(lambda: successor.send(data=b"step 2") and successor.flush())
texts = receiver.texts()
verdict("stale step 2" in texts, f"the successor's flush: {flushed}; the receiver was handed {texts}")
PY
