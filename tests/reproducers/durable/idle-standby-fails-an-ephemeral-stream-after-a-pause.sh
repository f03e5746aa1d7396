#!/bin/bash
# S4, S10. A name lists a receiver and an idle standby. The receiver is paused for 2 s, so the sender's flow tries the standby.
# The ephemeral stream takes that for a restart, and fails with `peer_restarted`, far within its timeout.
# CONTROL=1 does not start the standby.
exec "$(dirname "$0")/../lib/workers" <<'PY'
shell(f"printf '{B} worker\\n{C} worker\\n' >hosts && mount --bind hosts /etc/hosts")
shell("echo 'multi on' >host.conf && mount --bind host.conf /etc/host.conf")
receiving = Worker(B)
receiving.receiver().start("drain")
sender = Worker(A).sender(f"worker:{PORT}")
deliver = lambda: sender.send(data=b"step") and sender.flush()
require(deliver())
if not CONTROL:
    Worker(C)
receiving.pause()
sleep(2)
receiving.wake()
result = attempt(deliver)
verdict(result is not True, f"the next step: {result}")
PY
