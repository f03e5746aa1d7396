#!/bin/bash
# S4, S6. A restarted sender repeats 10 steps that the receiver committed together, and never waits for them. It still has a
# watch_acknowledged for its checkpoint, which is ready. A computation longer than the timeout then fails the stream with
# `aborted`, as if it were flushing. CONTROL=1 has no watch.
exec "$(dirname "$0")/../lib/workers" <<'PY'
Worker(B, "r").receiver(**DURABLE).start("drain", every=10)
source = Worker(A, "s")
sender = source.sender(B, **DURABLE)
require(sender.send(data=b"step", times=10) and sender.flush())
checkpoint = sender.acknowledged()
require(sender.send(data=b"step", times=10) and sender.flush())
source.kill()
sender = Worker(A, "s").sender(B, **DURABLE, timeout=2, resume_from=checkpoint)
if not CONTROL:
    sender.watch_acknowledged(place=checkpoint)
    require(sender.select())
require(sender.send(data=b"step"))
sleep(3)
result = attempt(lambda: sender.send(data=b"step", times=19) and sender.finish())
verdict(result is not True, f"the restarted sender ended with {result}")
PY
