#!/bin/bash
# C4, B1, B2. A seekable stream has finished, and its receiver has since lost its state. The sender is run again, lends its
# buffers, queues the end, and is told at once that the messages are acknowledged, so it reuses the buffers. The receiver
# comes up a moment later, and is handed what the buffers hold now. CONTROL=1 does not reuse the buffers.
exec "$(dirname "$0")/../lib/workers" <<'PY'
accept_new_peers()
TEXTS = [f"step {number}" for number in range(5)]

def lend_all(sender):
    return all(sender.lend(data=text.encode(), size=1000) for text in TEXTS)

target, source = Worker(B, "r"), Worker(A, "s")
target.receiver(**SEEKABLE).start("drain")
sender = source.sender(B, **SEEKABLE)
require(lend_all(sender) and sender.finish())
source.kill(), target.kill(), wipe("r")

target = Worker(B, "r")
sender = Worker(A, "s").sender(B, **SEEKABLE, resume_from=START)
require(lend_all(sender))
last = sender.queued()
require(sender.start_finish())
acknowledged = attempt(sender.wait_acknowledged, place=last, wait=0.2)
if acknowledged is True and not CONTROL:
    sender.reuse_lent_buffers()
receiver = target.receiver(**SEEKABLE)
receiver.start("drain")
sleep(2)
wrong = [text for text in receiver.texts() if text not in TEXTS]
verdict(wrong, f"acknowledged: {acknowledged}; sender {sender.status().state}; messages handed over that were never sent: {len(wrong)} {wrong[:1]}")
PY
