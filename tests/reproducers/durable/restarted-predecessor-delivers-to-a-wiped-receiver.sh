#!/bin/bash
# B1. A sender that has delivered is cut off, and restarts in its folder during the cut. Then a successor starts elsewhere and
# delivers messages 4 to 6. The receiver loses its state, and the cut heals while the successor is paused. The predecessor's
# state names another receiver, and it was opened before this one, yet it delivers other messages 4 to 6 without reopening.
# CONTROL=1 leaves the restart out.
exec "$(dirname "$0")/../lib/workers" <<'PY'
count_attempts()
def start_receiver():
    worker = Worker(B, "r")
    receiver = worker.receiver(**SEEKABLE)
    receiver.start("drain")
    return worker, receiver

def deliver(sender, source):
    while True:
        if all(sender.send(data=text) for text in source[sender.queued().messages :]) and sender.flush(wait=8):
            return True
        sender.seek(place=sender.seek_request())

first = [b"first"] * 3
target, receiver = start_receiver()
old = Worker(A, "old")
predecessor = old.sender(B, **SEEKABLE)
require(deliver(predecessor, first))
drop(one_way(A, B), one_way(B, A))
if not CONTROL:
    old.kill()
    predecessor = Worker(A, "old").sender(B, **SEEKABLE)
shell("sleep 1; cp -a old new")
new = Worker(C, "new")
require(deliver(new.sender(B, **SEEKABLE), first + [b"new"] * 3))
new.pause()
target.kill()
wipe("r")
_, receiver = start_receiver()
drop()
attempt(deliver, predecessor, first + [b"stale"] * 3)
verdict("stale" in receiver.texts(), f"the predecessor is {predecessor.status().state}, and the receiver got {receiver.texts()}")
PY
