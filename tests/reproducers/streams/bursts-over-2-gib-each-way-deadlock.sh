#!/bin/bash
# H1; S17, B2. Each of two workers sends 2.2 GiB in messages of 8 MiB before it receives. Both block for ever, as `flowing`,
# long past the streams' timeout of 3 s. Going on, or failing with an error other than the call's deadline, would be right.
# CONTROL=1 sends 1.5 GiB. All the messages share one buffer, so the script needs little memory.
exec "$(dirname "$0")/../lib/workers" <<'PY'
one, two = Worker(A), Worker(B)
receivers = [one.receiver(timeout=3), two.receiver(timeout=3)]
senders = [one.sender(B, timeout=3), two.sender(A, timeout=3)]
sends = [sender.start("send", size=8 << 20, times=192 if CONTROL else 280, wait=12) for sender in senders]
results = [attempt(send.result) for send in sends]
states = [sender.status().state for sender in senders]
verdict("deadline" in results, f"the senders are {states}; their sends ended with {results}")
PY
