#!/bin/bash
# Each of two workers sends 2.2 GiB in messages of 8 MiB before it receives. Both queues stop growing at 2 GiB, so the streams fail with
# `aborted` at their timeout. CONTROL=1 sends 1.5 GiB. All the messages share one buffer, so the script needs little memory.
exec "$(dirname "$0")/../lib/workers" <<'PY'
one, two = Worker(A), Worker(B)
receivers = [one.receiver(timeout=3), two.receiver(timeout=3)]
senders = [one.sender(B, timeout=3), two.sender(A, timeout=3)]
sends = [sender.start("send", size=8 << 20, times=192 if CONTROL else 280, wait=12) for sender in senders]
results = [attempt(send.result) for send in sends]
verdict("aborted" in results, f"the sends ended with {results}")
PY
