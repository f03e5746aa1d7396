#!/bin/bash
# S15. A sender is paused, before or after it has attached, and its successor on another host delivers. Then the successor
# is cut off, and the receiver restarts on an empty folder or on a backup from before the successor. The old sender wakes
# and delivers a stale message. CONTROL=1 leaves the receiver's state as it is.
exec "$(dirname "$0")/../lib/workers" <<'PY'
def receive():
    worker = Worker(B, "r")
    receiver = worker.receiver(**SEEKABLE)
    receiver.start("drain")
    return worker, receiver

def send(sender, *steps):
    while True:
        if place := sender.seek_request():
            sender.seek(place=place)
        if all(sender.send(data=step) for step in steps[sender.queued().messages :]) and sender.flush(wait=8):
            return True

def play(has_attached, loss):
    count_attempts()
    shell("rm -rf r old new backup")
    worker, receiver = receive()
    if not has_attached:
        drop(one_way(A, B))
    old = Worker(A, "old")
    stale = old.sender(B, **SEEKABLE)
    require(send(stale, b"step 0") if has_attached else stale.send(data=b"step 0"))
    old.pause()
    sleep(0 if has_attached else 0.8)
    shell("cp -a r backup")
    new = Worker(C, "new")
    successor = new.sender(B, **SEEKABLE)
    require(send(successor, b"step 0", b"step 1"))
    worker.kill()
    drop()
    drop(one_way(C, B))
    shell("true" if CONTROL else loss)
    worker, receiver = receive()
    old.wake()
    attempt(send, stale, b"step 0", b"stale step 1")
    drop()
    result = attempt(send, successor, b"step 0", b"step 1", b"step 2")
    outcome = (stale.status().code, "stale step 1" in receiver.texts(), result)
    for each in (worker, old, new):
        each.kill()
    return outcome

outcomes = [play(has_attached, loss) for has_attached in (True, False) for loss in ("rm -r r", "rm r/* && cp -a backup/. r")]
verdict(set(outcomes) != {("fenced", False, True)}, f"the sleeper's error, whether it delivered, and the successor's flush: {outcomes}")
PY
