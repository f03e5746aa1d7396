#!/bin/bash
# S4, S10. A name lists two workers, and a sender's streams are with the first. The sender is paused for 4 s, so it visits
# the second. Meanwhile it opens one more stream, which either worker would take. The second does, and the flow stays
# there for good. The older streams fail with `peer_silent`, although their receiver is well. CONTROL=1 opens it 3 s later.
exec "$(dirname "$0")/../lib/workers" <<'PY'
shell(f"printf '{B} worker\\n{C} worker\\n' >hosts && mount --bind hosts /etc/hosts")
shell("echo 'multi on' >host.conf && mount --bind host.conf /etc/host.conf")
sending, first = Worker(A, "s"), Worker(B, "r")
senders = []
for name, options in ("steps", DURABLE), ("log", {}):
    first.receiver(name, **options).start("drain")
    senders.append(sending.sender(f"worker:{PORT}", name, timeout=10, **options))
deliver = lambda sender: sender.send(data=b"step") and sender.flush(wait=15)
require(all(map(deliver, senders)))
for worker in first, Worker(C):
    worker.receiver("report").start("drain")
sending.pause()
sleep(4)
sending.wake()
sleep(3 if CONTROL else 0.3)
senders.append(sending.sender(f"worker:{PORT}", "report"))
results = [attempt(deliver, sender) for sender in senders]
verdict(results != [True] * 3, f"the next step of the durable, the ephemeral and the new stream: {results}")
PY
