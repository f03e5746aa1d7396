#!/bin/bash
# S16. A receiver is waiting. A sender opens, aborts at once and closes its stream, as on a bad configuration, and its endpoint
# stays up. The receiver waits for its whole timeout, and then blames the key. CONTROL=1 closes the stream 0.5 s later.
exec "$(dirname "$0")/../lib/workers" <<'PY'
relay(C, B, delay_ms=5)
receiver = Worker(B).receiver(timeout=5)
sender = Worker(A).sender(C)
sender.abort()
sleep(0.5 * CONTROL)
sender.close()
began = now()
result = attempt(receiver.receive)
verdict(result != "aborted", f"the receiver ended with {result} after {now() - began:.1f} s")
PY
