#!/bin/bash
# S7, B1. A sender saves queued() in a checkpoint, and dies before its 3 messages leave. Another run delivers 3 other messages of
# the same sizes, and a footer. The checkpoint is then resumed. Its cursor has no digest, so it is given that of the other bytes,
# and the stream finishes as if its own had been delivered. Release 0.4 refuses the cursor. CONTROL=1 gives the others another size.
exec "$(dirname "$0")/../lib/workers" <<'PY'
worker = Worker(A, "s")
sender = worker.sender(B, **DURABLE)
sender.send(data=b"own", size=100_000, times=3)
checkpoint = sender.queued()
worker.kill()
receiver = Worker(B, "r").receiver(**DURABLE)
receiver.start("drain")
worker = Worker(A, "s")
sender = worker.sender(B, **DURABLE)
require(sender.send(data=b"other", size=100_000 + CONTROL, times=3) and sender.send(data=b"footer") and sender.flush())
worker.kill()

def resume():
    sender = Worker(A, "s").sender(B, **DURABLE, resume_from=checkpoint)
    return sender.send(data=b"footer") and sender.finish()

result = attempt(resume)
verdict(result is True, f"the resumed sender's finish gave {result}, and the receiver has {receiver.texts()}")
PY
