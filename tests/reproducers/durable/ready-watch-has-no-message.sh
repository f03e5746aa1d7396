#!/bin/bash
# A4; C5. A selector reports that a receiver has a message. The durable sender then reopens, and the message is gone: the
# only reader's try_receive() finds nothing, so its receive() would block. CONTROL=1 does not reopen the sender.
exec "$(dirname "$0")/../lib/workers" <<'PY'
receiver = Worker(B, "r").receiver(**DURABLE)
receiver.watch_receive()
source = Worker(A, "s")
sender = source.sender(B, **DURABLE)
require(sender.send(data=b"step") and receiver.select())
if not CONTROL:
    sender.close()
    sender = source.sender(B, **DURABLE)
    require(until(lambda: sender.status().state == "flowing"))
message = attempt(receiver.try_receive)
verdict(message is None, f"after a ready watch, try_receive() gave {'nothing' if message is None else 'the message'}")
PY
