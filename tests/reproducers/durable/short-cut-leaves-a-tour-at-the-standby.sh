#!/bin/bash
# S9, S10. A name lists a receiver and an idle standby. The sender is cut off for 4 s, and the link to its receiver fails again
# for 0.7 s soon after the repair. "A sender looks for a new receiver only once the old one has been silent for a second", but
# this one gives up returning from the standby after 0.5 s, and fails with `history_lost`.
# CONTROL=1 leaves the second cut out.
exec "$(dirname "$0")/../lib/workers" <<'PY'
with open("hosts", "w") as hosts:
    hosts.write(f"{B} worker\n{C} worker\n")
shell("echo 'multi on' >host.conf && mount --bind host.conf /etc/host.conf && mount --bind hosts /etc/hosts")
receiver = Worker(B, "r", shared_memory=0).receiver(**DURABLE)
receiver.start("drain")
sender = Worker(A, "s", shared_memory=0).sender(f"worker:{PORT}", **DURABLE)
require(sender.send(data=b"step 1") and sender.flush())
Worker(C, "standby", shared_memory=0).receiver(**DURABLE, timeout=1000).start("drain")
for delay in 0.9, 0.7, 1.1:
    sleep(1)
    drop(f"ip saddr {A}", f"ip daddr {A}")
    sleep(4)
    drop()
    sleep(delay)
    drop(*([] if CONTROL else [one_way(A, B)]))
    sleep(0.7)
    drop()
    result = attempt(lambda: sender.send(data=b"next step") and sender.flush(wait=15))
    if result is not True:
        break
verdict(result is not True, f"after the cuts the flush gave {result}, and the receiver has {receiver.texts()}")
PY
