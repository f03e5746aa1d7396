#!/bin/bash
# S7. Three messages are acknowledged. The receiver is wiped, and commits four others from another run, two at a time. The
# first sender is reopened, and its flush returns true, although the receiver has none of its bytes. The Answer gives
# only a commit, and none lies at the third message. CONTROL=1 commits each message, and the flush fails with `diverged`.
exec "$(dirname "$0")/../lib/workers" <<'PY'
accept_new_peers()
one, two = Worker(A, "s"), Worker(B, "r")
two.receiver(**DURABLE).start("drain")
sender = one.sender(B, **DURABLE)
require(sender.send(data=b"mine", times=3) and sender.flush())
one.kill(), two.kill()
wipe("r")
receiver = Worker(B, "r").receiver(**DURABLE)
receiver.start("drain", every=1 if CONTROL else 2)
other = Worker(C, "other")
sender = other.sender(B, **DURABLE)
require(sender.send(data=b"else", times=4) and sender.flush())
other.kill()
sender = Worker(A, "s").sender(B, **DURABLE)
result = attempt(sender.flush, wait=8)
verdict(result is True, f"flush: {result}, with {sender.acknowledged().messages} messages acknowledged; the receiver holds {receiver.texts()}")
PY
