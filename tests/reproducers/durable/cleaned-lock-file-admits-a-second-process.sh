#!/bin/bash
# S15. A cleaner of old or empty files removes the lock file of a state folder that is in use. A second process then opens the
# same folder, where it must fail with `storage`. CONTROL=1 removes nothing.
exec "$(dirname "$0")/../lib/workers" <<'PY'
Worker(B, "r").receiver(**DURABLE).start("drain")
sender = Worker(A, "s").sender(B, **DURABLE)
require(sender.send(data=b"step") and sender.flush())
if not CONTROL:
    shell("find s -type f -empty -delete")
result = attempt(lambda: Worker(C, "s").sender(B, **DURABLE) and "success")
verdict(result != "storage", f"a second process on the state folder ended with {result}")
PY
