#!/bin/bash
# S8, S10: one thread receives, and a second one works on each message and commits it. The first message takes longer
# than the stream's timeout, and the sender waits in a flush. A slow reader must stay `flowing`, as it does in release
# 0.2, but both ends stall and fail with `aborted`: the blocked reading thread is taken for the whole application
# (Inbox::wants_more). In the control one thread does both.
. "$(dirname "$0")/../lib/releases.sh"
cat >sender.py <<'J'
import taketurns as tt
from check import *
sender = tt.Endpoint(tt.Key.from_file("key")).open_sender("127.0.0.1:7000", "s", timeout=3)
try:
    sender.send(b"task")
    sender.flush()
    sender.finish()
    verdict(False, "the flush waited for the slow worker")
except tt.Error as error:
    verdict(True, f"{type(error).__name__}: {error}")
J
cat >receiver.py <<'J'
import concurrent.futures, taketurns as tt
from check import *
receiver = tt.Endpoint(tt.Key.from_file("key"), "127.0.0.1:7000").open_receiver("s", timeout=3)
def work(message):
    time.sleep(6)
    receiver.commit(message.end)
with concurrent.futures.ThreadPoolExecutor(1) as worker:
    while not (message := receiver.receive()).ended:
        work(message) if CONTROL else worker.submit(work, message)
receiver.commit(message.end)
J
new receiver.py 2>/dev/null &
new sender.py
wait
conclude
