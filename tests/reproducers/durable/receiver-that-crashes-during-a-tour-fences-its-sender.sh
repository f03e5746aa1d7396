#!/bin/bash
# S4, S22. A name has two addresses. The sender is paused for 4 s while its receiver runs. 0.3 s after it has woken, the
# receiver crashes, and restarts 3.5 s later on its folder. The sender fails with `fenced` as "frozen while its peer was
# away", which it never was: its tour had kept it from the heartbeat that ends a freeze. CONTROL=1 lists one address.
exec "$(dirname "$0")/../lib/workers" <<'PY'
with open("hosts", "w") as hosts:
    hosts.write(f"{B} worker\n" + ("" if CONTROL else "::1 worker\n"))
shell("echo 'multi on' >host.conf && mount --bind host.conf /etc/host.conf && mount --bind hosts /etc/hosts")
receiver = Worker(B, "r", shared_memory=0).receiver(**DURABLE)
receiver.start("drain")
sender = Worker(A, "s", shared_memory=0).sender(f"worker:{PORT}", **DURABLE)
require(sender.send(data=b"step 1") and sender.flush())
sleep(0.5)
sender.worker.pause()
sleep(4)
sender.worker.wake()
sleep(0.3)
receiver.worker.kill()
sleep(3.5)
Worker(B, "r", shared_memory=0).receiver(**DURABLE).start("drain")
result = attempt(lambda: sender.send(data=b"step 2") and sender.flush(wait=15))
verdict(result is not True, f"after the receiver's restart, the flush gave {result}")
PY
