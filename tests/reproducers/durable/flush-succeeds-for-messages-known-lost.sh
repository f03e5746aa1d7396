#!/bin/bash
# S2, S5, S11. A seekable sender has 10 messages acknowledged. While it computes, its receiver returns with no state, so a
# seek to 0 is requested. The receiver then dies again. The sender's next flush() returns true, and the loss is never told.
# CONTROL=1 leaves the second death out, so that flush() returns false.
exec "$(dirname "$0")/../lib/workers" <<'PY'
target = Worker(B, "r")
target.receiver(**SEEKABLE).start("drain")
sender = Worker(A, "s").sender(B, **SEEKABLE, timeout=2, accepts_new_peer=1)
require(sender.send(data=b"step", times=10) and until(lambda: sender.acknowledged().messages == 10))
target.kill(), wipe("r")
target = Worker(B, "r")
receiver = target.receiver(**SEEKABLE)
require(until(sender.seek_request))
if not CONTROL:
    target.kill()
sleep(3)
result = attempt(sender.flush)
verdict(result is True, f"the receiver has 0 of 10 messages; sender {sender.status().state}; its flush: {result}")
PY
