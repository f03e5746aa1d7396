#!/bin/bash
# A receiver's application is busy, so 3 messages wait in its endpoint. Its host is cut off, and the standby under the same
# name gets those messages and acknowledges them. The cut heals. Five seconds later the replaced receiver's application is handed
# them too. No state is lost, and nobody is frozen. CONTROL=1 sends them only after the cut has begun.
exec "$(dirname "$0")/../lib/workers" <<'PY'
count_attempts()
with open("hosts", "w") as hosts, open("host.conf", "w") as configuration:
    hosts.write(f"127.0.0.1 localhost\n{B} worker\n{C} worker\n")
    configuration.write("multi on\n")
shell("mount --bind hosts /etc/hosts && mount --bind host.conf /etc/host.conf")
old = Worker(B, "old").receiver(**DURABLE)
sender = Worker(A, "s").sender(f"worker:{PORT}", **DURABLE)
require(until(lambda: sender.status().state == "flowing"))
if not CONTROL:
    sender.send(data=b"step", times=3)
sleep(0.5)
drop(one_way(A, B), one_way(B, A))
successor = Worker(C, "new").receiver(**DURABLE)
successor.start("drain")
if CONTROL:
    sender.send(data=b"step", times=3)
require(sender.flush(wait=20) and len(successor.texts()) == 3)
drop()
sleep(5)
old.start("drain")
sleep(1)
verdict(old.texts(), f"5 s after the successor had acknowledged 3 messages and the cut had healed, the replaced receiver "
                     f"was handed {len(old.texts())} of them, and is {old.status().state}")
PY
