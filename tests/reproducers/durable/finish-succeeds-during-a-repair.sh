#!/bin/bash
# S11, S5, B1. A seekable stream of 10 messages has finished. The receiver loses its state, and the sender is run again
# to repair it: it seeks back to 0 and delivers 3 messages. Both are then killed, and the sender comes back before the
# receiver. Its finish() succeeds alone, although it had learned that the receiver lacks the rest.
# CONTROL=1 brings the receiver back first.
exec "$(dirname "$0")/../lib/workers" <<'PY'
accept_new_peers()
def receive():
    worker = Worker(B, "r")
    receiver = worker.receiver(**SEEKABLE)
    receiver.start("drain")
    return worker, receiver

def send_all(sender):
    """The loop of docs/promises.md#durable-streams."""
    while True:
        if place := sender.seek_request():
            sender.seek(place=place)
        if all(sender.send(data=b"m%d" % n) for n in range(sender.queued().messages, 10)) and sender.finish(wait=40):
            return True

target, _ = receive()
source = Worker(A, "s")
require(send_all(source.sender(B, **SEEKABLE)))
source.kill(), target.kill(), wipe("r")

target, _ = receive()
source = Worker(A, "s")
sender = source.sender(B, **SEEKABLE)
sender.seek(place=until(sender.seek_request))
require(all(sender.send(data=b"m%d" % n) for n in range(3)) and sender.flush())
source.kill(), target.kill()

if CONTROL:
    target, receiver = receive()
finished = attempt(send_all, Worker(A, "s").sender(B, **SEEKABLE, timeout=4))
if not CONTROL:
    target, receiver = receive()
sleep(1)
held = receiver.committed()
verdict(finished is True and not held.ended, f"finish: {finished}; the receiver has {min(held.messages, 10)} of 10 messages")
PY
