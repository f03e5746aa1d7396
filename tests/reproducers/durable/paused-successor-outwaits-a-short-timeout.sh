#!/bin/bash
# S4, B1. Both ends of a durable stream with a timeout of 1 s are killed, and start again on their own disks. The first
# to return is paused for 0.6 s before the other is up. The stream should resume, but fails with `peer_silent`.
# CONTROL=1 leaves the pause out.
exec "$(dirname "$0")/../lib/workers" <<'PY'
def start(role, name):
    if role == "sender":
        worker = Worker(A, "s")
        return worker, worker.sender(B, name, **DURABLE, timeout=1)
    worker = Worker(B, "r")
    receiver = worker.receiver(name, **DURABLE, timeout=1)
    receiver.start("drain")
    return worker, receiver

def step(ends):
    sender = ends["sender"][1]
    result = attempt(lambda: sender.send(data=b"step") and sender.flush(wait=4))
    for worker, _ in ends.values():
        worker.kill()
    return result

results = {}
for first, second in (("sender", "receiver"), ("receiver", "sender")):
    require(step({role: start(role, first) for role in (first, second)}) is True)
    ends = {first: start(first, first)}
    sleep(0.05)
    if not CONTROL:
        ends[first][0].pause()
        sleep(0.6)
        ends[first][0].wake()
    ends[second] = start(second, first)
    results[first] = step(ends)
verdict(set(results.values()) != {True}, f"the flush, by the end that returned first: {results}")
PY
