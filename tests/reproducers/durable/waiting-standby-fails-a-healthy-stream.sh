#!/bin/bash
# S4. A name lists a receiver and its standby, which has opened the stream and waits. Nobody is replaced, but the sender
# is paused for 4 s. It then visits the standby, and fails with `fenced`, although its receiver is well and was never away.
# CUT=1 cuts the network instead, which gives `history_lost`, and can fail the ephemeral stream with `peer_restarted`.
# CONTROL=1 is away for 0.5 s.
exec "$(dirname "$0")/../lib/workers" <<'PY'
shell(f"printf '{B} worker\\n{C} worker\\n' >hosts && mount --bind hosts /etc/hosts")
shell("echo 'multi on' >host.conf && mount --bind host.conf /etc/host.conf")
sending, receiving = Worker(A, "s"), Worker(B, "r")
senders = []
for name, options in ("steps", DURABLE), ("log", {}):
    receiving.receiver(name, **options).start("drain")
    senders.append(sending.sender(f"worker:{PORT}", name, **options))
deliver = lambda sender: sender.send(data=b"step") and sender.flush()
require(all(map(deliver, senders)))
Worker(C, "standby").receiver(**DURABLE).start("drain")
drop("meta l4proto udp") if os.environ.get("CUT") else sending.pause()
sleep(0.5 if CONTROL else float(os.environ.get("AWAY", 4)))
sending.wake(), drop()
sleep(2)
results = [attempt(deliver, sender) for sender in senders]
verdict(results != [True, True], f"the next step of the durable and of the ephemeral stream: {results}")
PY
