#!/bin/bash
# S16: `abort` fails both ends with `aborted`. A sender aborts during a cut of 1.5 s, and stays up with its stream open.
# The receiver never hears why, and fails with peer_silent at its timeout. CONTROL=1 cuts for 0.5 s.
exec "$(dirname "$0")/../lib/workers" <<'PY'
receiver = Worker(B).receiver(timeout=6)
sender = Worker(A).sender(B, timeout=6)
require(until(lambda: receiver.status().state == "flowing"))
drop(one_way(A, B), one_way(B, A))
sender.abort()
sleep(0.5 if CONTROL else 1.5)
drop()
result = attempt(receiver.receive)
verdict(result != "aborted", f"the receiver ended with {result}")
PY
