#!/bin/bash
# S10. A name lists a healthy receiver and an idle standby. The standby's network drops the class of acks (DSCP 48), so it
# completes a handshake but answers nothing in the session. The sender is paused for 4 s. Its tour never strikes that
# address off, and goes there again whenever it has come home, until the stream fails. CONTROL=1 lets the acks pass.
exec "$(dirname "$0")/../lib/workers" <<'PY'
with open("hosts", "w") as hosts:
    hosts.write(f"{B} worker\n{C} worker\n")
shell("echo 'multi on' >host.conf && mount --bind host.conf /etc/host.conf && mount --bind hosts /etc/hosts")
Worker(B, "r", shared_memory=0).receiver(**DURABLE).start("drain")
sender = Worker(A, "s", shared_memory=0).sender(f"worker:{PORT}", **DURABLE)
require(sender.send(data=b"step 1") and sender.flush())
standby = Worker(C, "standby", shared_memory=0)
if not CONTROL:
    drop(f"ip saddr {C} ip dscp 48")
sender.worker.pause()
sleep(4)
sender.worker.wake()
woke = now()
result = attempt(lambda: sender.send(data=b"step 2") and sender.flush(wait=45))
took = now() - woke
verdict(result is not True or took > 6, f"{took:.1f} s after a pause of 4 s, the flush gave {result}")
PY
