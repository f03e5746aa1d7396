#!/bin/bash
# C1, S18. A receiver has a window of zero and a small max_message, so it takes large messages only into its own buffer.
# One receive_into() reaches its deadline. The message comes before the next call, and both ends fail with
# message_too_large, although every buffer had room. CONTROL=1 leaves out the call that reaches its deadline.
exec "$(dirname "$0")/../lib/workers" <<'PY'
receiver = Worker(B).receiver(window=0, max_message=1 << 20)
sender = Worker(A).sender(B)
require(until(lambda: receiver.status().state == "flowing"))
if not CONTROL:
    require(attempt(receiver.receive_into, size=8 << 20, wait=0.2) == "deadline")
require(sender.send(data=b"gradients", size=8 << 20))
sleep(0.3)
result = attempt(lambda: receiver.receive_into(size=8 << 20).size)
verdict(result != 8 << 20, f"sender {sender.status().state}; the next receive_into ended with {result}")
PY
