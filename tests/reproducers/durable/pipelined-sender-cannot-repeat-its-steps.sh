#!/bin/bash
# S4, S6. A sender keeps at most 4 messages unacknowledged, and its receiver commits every third, over a round trip of 10 ms.
# That runs well until the sender restarts from its checkpoint. It then fails with `aborted`, although the receiver never
# restarted and remembers every commit. CONTROL=1 commits every message.
exec "$(dirname "$0")/../lib/workers" <<'PY'
def steps(sender, numbers):
    places = []
    for number in numbers:
        if len(places) == 4:
            require(sender.wait_acknowledged(place=places.pop(0)))
        require(sender.send(data=b"step %d" % number))
        places.append(sender.queued())
    return True

relay(C, B, delay_ms=5)
receiver = Worker(B, "r").receiver(**DURABLE)
receiver.start("drain", every=1 if CONTROL else 3)
source = Worker(A, "s")
sender = source.sender(C, **DURABLE, timeout=3)
require(steps(sender, range(6)) and sender.flush())
checkpoint = sender.acknowledged()
require(steps(sender, range(6, 30)) and sender.flush())
source.kill()
sender = Worker(A, "s").sender(C, **DURABLE, timeout=3, resume_from=checkpoint)
result = attempt(lambda: steps(sender, range(6, 45)) and sender.finish())
verdict(result is not True, f"the receiver has {len(receiver.texts())} of 45 messages; the restarted sender ended with {result}")
PY
