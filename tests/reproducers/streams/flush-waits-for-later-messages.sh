#!/bin/bash
# C2, and Sender::flush: "Blocks until all that is queued now is acknowledged." One thread flushes one message, and
# another thread then queues a second. The receiver commits the first alone. The flush goes on to wait for the second.
# CONTROL=1 leaves the second message out.
exec "$(dirname "$0")/../lib/workers" <<'PY'
receiver = Worker(B).receiver()
sender = Worker(A).sender(B)
require(sender.send(data=b"first"))
flush = sender.start("flush", wait=3)
sleep(0.3)
if not CONTROL:
    require(sender.send(data=b"second"))
receiver.commit(place=receiver.receive().end)
result = attempt(flush.result)
verdict(result is not True, f"messages acknowledged: {sender.acknowledged().messages}; the flush of the first: {result}")
PY
