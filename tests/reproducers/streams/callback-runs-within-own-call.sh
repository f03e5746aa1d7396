#!/bin/bash
# C6, and stream.h: on_change is called "never from within a call of yours". On an Endpoint it runs inside start_commit(), on
# the caller's thread, so a callback that takes a lock which the caller holds deadlocks. CONTROL=1 sets no callback.
exec "$(dirname "$0")/../lib/workers" <<'PY'
receiver = Worker(B).receiver(count_callbacks=int(not CONTROL))
require(Worker(A).sender(B).send(data=b"step", times=10))
for _ in range(10):
    within = receiver.start_commit(place=receiver.receive().end)
verdict(within, f"callbacks that ran within 10 calls of start_commit: {within}")
PY
