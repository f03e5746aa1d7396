#!/bin/bash
# S17, S10. A sender with a queue_limit of 8 MiB sends 400 MiB, and its receiver commits only the end. Release 0.4 delivers that.
# Now send() waits at the default uncommitted_limit until it gives up, and neither the error nor the stall's cause names the
# option. CONTROL=1 commits every 100 MiB.
exec "$(dirname "$0")/../lib/workers" <<'PY'
Worker(B, "r").receiver(**DURABLE, timeout=3).start("drain", every=100 if CONTROL else 1000, quiet=1)
sender = Worker(A, "s").sender(B, **DURABLE, queue_limit=8 << 20, timeout=3)
result = attempt(sender.send, size=1 << 20, times=400, wait=12)
status = sender.status()
verdict(result == "deadline" and "uncommitted_limit" not in status.cause, f"send gave {result}, and the stream is {status.state}")
PY
