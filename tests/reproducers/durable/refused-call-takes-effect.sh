#!/bin/bash
# C7: `invalid_argument` changes nothing. With the transport held, as in a callback, commit() and finish() throw that error,
# yet the message is committed and the stream is ended. CONTROL=1 makes both calls outside a callback.
exec "$(dirname "$0")/../lib/workers" <<'PY'
inside = None if CONTROL else 1
receiver = Worker(B, "r").receiver(**DURABLE)
sender = Worker(A, "s").sender(B, **DURABLE)
require(sender.send(data=b"step"))
commit = attempt(receiver.commit, place=receiver.receive().end, in_callback=inside)
finish = attempt(sender.finish, wait=0.3, in_callback=inside)
sleep(0.3)
changed = (commit == "invalid_argument" and sender.acknowledged().messages == 1) + (finish == "invalid_argument" and sender.queued().ended)
verdict(changed, f"calls that threw invalid_argument and took effect: {changed} of 2")
PY
