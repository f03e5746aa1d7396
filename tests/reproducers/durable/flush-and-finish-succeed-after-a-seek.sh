#!/bin/bash
# S11, S5. A seekable sender has delivered 10 messages and queued 5 more, and waits in flush() or finish(). The receiver
# returns with its state of 4 messages. The sender's on_change answers the seek request, which drops the queue. The
# waiting call must return false, but returns true: it waits on a reference to a cursor that seek() has moved back.
# CONTROL=1 opens the sender without that callback.
exec "$(dirname "$0")/../lib/workers" <<'PY'
accept_new_peers()
wrong = []
for call in "flush", "finish":
    worker = Worker(B, f"r-{call}")
    receiver = worker.receiver(**SEEKABLE)
    receiver.start("drain")
    source = Worker(A, f"s-{call}")
    sender = source.sender(B, **SEEKABLE, seek_in_callback=int(not CONTROL))
    require(sender.send(data=b"a", times=4) and sender.flush())
    shutil.copytree(f"r-{call}", f"backup-{call}")
    require(sender.send(data=b"b", times=6) and sender.flush())
    worker.kill()
    require(sender.send(data=b"c", times=5))
    waiting = sender.start(call, wait=5)
    sleep(0.2)
    worker = Worker(B, f"backup-{call}")
    receiver = worker.receiver(**SEEKABLE)
    receiver.start("drain")
    result = attempt(waiting.result)
    sleep(0.3)
    held = receiver.committed().messages
    print(f"{call}: {result}; the receiver has {held} of 15 messages, and the sender is {sender.status().state}")
    wrong += [call] * (result is True and held < 15)
    worker.kill()
    source.kill()
verdict(wrong, f"calls that succeeded for undelivered messages: {len(wrong)} of 2")
PY
