#!/bin/bash
# S7, S5, B1. A seekable sender has 10 messages acknowledged. The receiver returns with its state of 4. The sender seeks
# back and supplies other bytes for messages 5 to 9. They are handed over and acknowledged, and nobody is told.
# CONTROL=1 supplies the first bytes again.
exec "$(dirname "$0")/../lib/workers" <<'PY'
accept_new_peers()
target = Worker(B, "r")
target.receiver(**SEEKABLE).start("drain")
sender = Worker(A, "s").sender(B, **SEEKABLE)
for step in range(10):
    require(sender.send(data=b"old %d" % step) and sender.flush())
    if step == 3:
        shutil.copytree("r", "backup")
target.kill()
receiver = Worker(B, "backup").receiver(**SEEKABLE)
receiver.start("drain")
sender.seek(place=until(sender.seek_request))
flushed = 0
for step in range(4, 9):
    flushed += attempt(lambda: sender.send(data=(b"old %d" if CONTROL else b"new %d") % step) and sender.flush(wait=2)) is True
others = sum(text.startswith("new") for text in receiver.texts())
verdict(others, f"sender {sender.status().state}; flushes that succeeded: {flushed}; other messages handed over in place of acknowledged ones: {others}")
PY
