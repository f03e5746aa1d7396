#!/bin/bash
# S8, C1. A receiver has once committed two messages together, so it has a file of ends. It is opened again while each sync
# takes 3 s. That file is synced and read with the endpoint locked, so an ephemeral stream, which needs no disk, falls
# silent and fails at its timeout of 2 s. CONTROL=1 commits the messages one by one.
export DISK_SOURCE
DISK_SOURCE=$(realpath "$(dirname "$0")/../lib/disk.c")
exec "$(dirname "$0")/../lib/workers" <<'PY'
shell('cc -shared -fPIC -o disk.so "$DISK_SOURCE" -ldl')
one, two = Worker(A, "s"), Worker(B, "receiving")
two.receiver(**DURABLE).start("drain", every=1 if CONTROL else 2)
sender = one.sender(B, **DURABLE)
require(sender.send(data=b"step", times=2) and sender.flush())
sleep(0.5)
two.kill()
os.environ.update(LD_PRELOAD=os.path.abspath("disk.so"), DISK_PATH="/receiving/", DISK_CALLS="sync", DISK_DELAY="3000")
two = Worker(B, "receiving")
two.receiver("log").start("drain")
log = one.sender(B, "log", timeout=2)
require(log.send(data=b"line") and log.flush())
two.receiver(**DURABLE)
status = log.status()
verdict(status.state == "failed", f"the ephemeral stream is {status.state} {status.text}")
PY
