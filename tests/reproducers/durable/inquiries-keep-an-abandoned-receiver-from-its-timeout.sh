#!/bin/bash
# S10, S15. A sender is paused for 3.5 s, and meanwhile its receiver's name moves to a host that is not up yet. The sender
# will never attach to the old receiver again, but keeps sending it inquiries, each of which restarts its timeout of 6 s. So
# that receiver stays stalled for as long as the sender waits. DEAF=1 keeps the name, and instead cuts the way back to the
# sender just after it has woken. CONTROL=1 kills the sender instead of waking it.
exec "$(dirname "$0")/../lib/workers" <<'PY'
DEAF = os.environ.get("DEAF")

def list_hosts(*hosts):
    with open("hosts", "w") as file:
        file.writelines(f"{host} worker\n" for host in hosts)

list_hosts(B, *[C] * bool(DEAF))
shell("echo 'multi on' >host.conf && mount --bind host.conf /etc/host.conf && mount --bind hosts /etc/hosts")
receiver = Worker(B, "r", shared_memory=0).receiver(**DURABLE, timeout=6)
receiver.start("drain")
sender = Worker(A, "s", shared_memory=0).sender(f"worker:{PORT}", **DURABLE, timeout=600)
require(sender.send(data=b"step 1") and sender.flush())
sender.worker.pause()
began = now()
sleep(3.5)
if not DEAF:
    list_hosts(C)
sender.worker.kill() if CONTROL else sender.worker.wake()
if DEAF:
    sleep(0.2)
    drop(f"ip daddr {A}")
until(lambda: receiver.status().state == "failed", 30)
status = receiver.status()
verdict(status.state != "failed", f"after {now() - began:.0f} s, the receiver with a timeout of 6 s is {status.state} ({status.cause or status.code})")
PY
