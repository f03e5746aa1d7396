#!/bin/bash
# S11, B1. A worker sends a checkpoint to one replica on a durable stream, and then the same checkpoint, under the same
# name, to a second replica that is not up yet. finish() succeeds after 1 s, and the second replica gets nothing.
# CONTROL=1 opens the second replica first. The sender then fails with history_lost, which is at least visible.
exec "$(dirname "$0")/../lib/workers" <<'PY'
def replica(host):
    receiver = Worker(host, host).receiver("checkpoint", **DURABLE)
    receiver.start("drain")
    return receiver

def send_to(host):
    sender = source.sender(host, "checkpoint", **DURABLE, resume_from=START, timeout=4)
    finished = sender.send(data=b"weights", size=100_000, times=10) and sender.finish(wait=40)
    sender.close()
    return finished

source = Worker(A, "s")
replica(B)
require(send_to(B))
second = replica(C) if CONTROL else None
finished = attempt(send_to, C)
second = second or replica(C)
sleep(1)
delivered = len(second.texts())
verdict(finished is True and delivered < 10, f"finish toward the second replica: {finished}; it has {delivered} of 10 messages")
PY
