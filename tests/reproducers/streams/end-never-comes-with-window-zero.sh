#!/bin/bash
# S18, B2. A receiver with a window of zero takes its only message into a buffer, and then calls receive() for the stream's
# end, which holds no bytes. It and the sender's finish() block for ever, as `flowing`, long past the timeout of 2 s.
# The end, or an error that names the window, would be right. CONTROL=1 calls receive_into() for the end.
exec "$(dirname "$0")/../lib/workers" <<'PY'
receiver = Worker(B).receiver(window=0, timeout=2)
sender = Worker(A).sender(B, timeout=2)
require(sender.send(data=b"step") and sender.start_finish())
receiver.commit(place=receiver.receive_into(size=100).end)
result = attempt(lambda: (receiver.receive_into if CONTROL else receiver.receive)(size=100, wait=8).end.ended)
verdict(result == "deadline", f"receiver {receiver.status().state}; the wait for the end ended with {result}")
PY
