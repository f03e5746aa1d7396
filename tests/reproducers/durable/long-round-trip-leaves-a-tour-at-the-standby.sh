#!/bin/bash
# S10, S22. A name lists a healthy receiver and an idle standby, over a round trip of 0.6 s. The sender is paused for 4 s.
# It asks the standby, and then gives its receiver only 0.5 s to answer a Hello. So it stays with the standby, offers it the
# stream, and fails with `fenced`. Release 0.4 goes on. CONTROL=1 has a round trip of 0.2 s.
exec "$(dirname "$0")/../lib/workers" <<'PY'
RELAYS = {"127.0.0.13": B, "127.0.0.14": C}
with open("hosts", "w") as hosts:
    hosts.writelines(f"{host} worker\n" for host in RELAYS)
shell("echo 'multi on' >host.conf && mount --bind host.conf /etc/host.conf && mount --bind hosts /etc/hosts")
for own, target in RELAYS.items():
    relay(own, target, 100 if CONTROL else 300)
receiver = Worker(B, "r", shared_memory=0).receiver(**DURABLE)
receiver.start("drain")
sender = Worker(A, "s", shared_memory=0).sender(f"worker:{PORT}", **DURABLE)
require(sender.send(data=b"step 1") and sender.flush(wait=20))
Worker(C, "standby", shared_memory=0).receiver(**DURABLE, timeout=1000).start("drain")
sleep(1)
sender.worker.pause()
sleep(4)
sender.worker.wake()
result = attempt(lambda: sender.send(data=b"step 2") and sender.flush(wait=25))
verdict(result is not True, f"after the sender's pause its flush gave {result}, and the receiver has {receiver.texts()}")
PY
