#!/bin/bash
# A seekable stream has finished. Its receiver loses its disk, and both ends are run again. The receiver starts
# first, but the link is cut for longer than the timeout. `finish` succeeds, although the receiver has nothing.
# CONTROL=1 leaves the cut out.
exec "$(dirname "$0")/../lib/workers" <<'PY'
accept_new_peers()
def run(folder):
    target, source = Worker(B, folder), Worker(A, "s")
    receiver, sender = target.receiver(**SEEKABLE), source.sender(B, **SEEKABLE, timeout=5)
    receiver.start("drain")
    for _ in range(5):
        if place := sender.seek_request():
            sender.seek(place=place)
        if finished := attempt(lambda: sender.send(data=b"step", times=3 - sender.queued().messages) and sender.finish(wait=20)):
            break
    texts = receiver.texts()
    source.kill(), target.kill()
    return finished, len(texts)

require(run("r") == (True, 3))
if not CONTROL:
    drop(one_way(A, B), one_way(B, A))
finished, count = run("empty")
verdict(finished is True and count != 3, f"finish: {finished}; the receiver has {count} of 3 messages")
PY
