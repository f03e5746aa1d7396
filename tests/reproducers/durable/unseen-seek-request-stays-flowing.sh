#!/bin/bash
# S8. A seekable sender queues a message and then waits for something else, such as a reply. Its receiver has come back with an
# empty disk, so the stream drops that message and requests a seek, which only the sender's next call would report. Nothing moves,
# yet both ends show as flowing. In the control the receiver keeps its disk.
exec "$(dirname "$0")/../lib/workers" <<'PY'
accept_new_peers()
target = Worker(B, "r")
target.receiver(**SEEKABLE).start("drain")
sender = Worker(A, "s").sender(B, **SEEKABLE)
require(sender.send(data=b"first") and sender.flush())
target.kill()
if not CONTROL:
    wipe("r")
require(sender.send(data=b"second"))
receiver = Worker(B, "r").receiver(**SEEKABLE)
receiver.start("drain")
sleep(3)
states, texts = [end.status().state for end in (sender, receiver)], receiver.texts()
verdict("second" not in texts and "flowing" in states, f"the receiver has {texts}, and the ends are {states}")
PY
