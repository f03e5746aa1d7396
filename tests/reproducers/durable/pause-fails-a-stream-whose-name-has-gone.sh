#!/bin/bash
# S10. A receiver's name is withdrawn while it still serves, as that of a pod that drains. Its sender is paused for 4 s. It then
# gives up its attachment until the name resolves, and fails with "the receiver has been silent", although that answers all along.
# Release 0.4 goes on. CONTROL=1 pauses it for 2 s.
exec "$(dirname "$0")/../lib/workers" <<'PY'
shell(f"echo '{B} worker' >hosts && mount --bind hosts /etc/hosts")
shell("echo 'hosts: files' >nsswitch && mount --bind nsswitch /etc/nsswitch.conf")
Worker(B, "r").receiver(**DURABLE, timeout=12).start("drain")
worker = Worker(A, "s")
sender = worker.sender(f"worker:{PORT}", **DURABLE, timeout=8)
require(sender.send(data=b"step") and sender.flush())
shell(": >hosts")
worker.pause()
sleep(2 if CONTROL else 4)
worker.wake()
result = attempt(lambda: sender.send(data=b"step") and sender.flush(wait=15))
verdict(result == "peer_silent", f"the flush after the pause gave {result}")
PY
