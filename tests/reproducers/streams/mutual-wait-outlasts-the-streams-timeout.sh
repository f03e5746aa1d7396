#!/bin/bash
# A single-threaded Python sender flushes after each message, and its receiver commits only after two. Neither call has a
# deadline, which is the default. The stream's timeout is 3 s, but both still wait after 20 s, and neither has printed a word.
# CONTROL=1 commits each message.
. "$(dirname "$0")/../lib/releases.sh"
cat >job.py <<'J'
import sys, taketurns as tt
from check import *
role = sys.argv[1]
endpoint = tt.Endpoint(tt.Key.from_file("key"), "127.0.0.1:7000" if role == "receiver" else "127.0.0.1:7001")
try:
    if role == "sender":
        sender = endpoint.open_sender("127.0.0.1:7000", "s", timeout=3)
        for _ in range(2):
            sender.send(b"step")
            sender.flush()
    else:
        receiver = endpoint.open_receiver("s", timeout=3)
        for number in range(2):
            message = receiver.receive()
            tell("began")
            if CONTROL or number == 1:
                receiver.commit(message.end)
    tell(role, "it ended well")
except tt.Error as error:
    tell(role, f"it failed: {error}")
J
new job.py receiver &
new job.py sender &
new - <<'J'
from check import *
hear("began", 20)
try:
    verdict(False, f"the sender's wait ended: {hear('sender', 20).decode()}")
except TimeoutError:
    verdict(True, "both programs still wait after 20 s, with a timeout of 3 s")
J
conclude
