#!/bin/bash
# S8, S10, B2. Everything from the sender to the receiver is dropped, while the receiver works through messages that it
# had buffered. Each commit reaches the sender and counts as an answer, so the sender stays `flowing` until the receiver
# fails. CONTROL=1 cuts both directions.
exec "$(dirname "$0")/../lib/workers" <<'PY'
receiver = Worker(B, "r").receiver(**DURABLE, timeout=6)
sender = Worker(A, "s").sender(B, **DURABLE, timeout=6)
require(sender.send(size=100_000, times=400))
receiver.start("drain", gap=0.1, quiet=1)
sleep(1)
drop(one_way(A, B), *[one_way(B, A)] * CONTROL)
began = now()
until(lambda: sender.status().state != "flowing", 12)
took = now() - began
verdict(took > 1.5, f"the sender showed `flowing` for {took:.1f} s after the cut")
PY
