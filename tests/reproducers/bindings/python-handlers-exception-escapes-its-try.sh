#!/bin/bash
# C11: signal handlers work around a stream's calls. A timer's handler raises only while a flag is set, and the flag is
# set only inside a try block, so in plain Python nothing can escape. Around send() the exception comes after the block.
# The control sets no timer.
. "$(dirname "$0")/../lib/jobs.sh"
"$TAKETURNS" keygen >key || exit 2
cat >job.py <<'J'
import os, signal, time, taketurns
from check import *
class Timeout(Exception): pass
is_armed = False
def handler(*_):
    global is_armed
    if is_armed:
        is_armed = False
        raise Timeout
key = taketurns.Key.from_file("key")
if os.environ["RANK"] == "1":
    with taketurns.Endpoint(key, "127.0.0.1:7000") as endpoint:
        receiver = endpoint.open_receiver("s")
        while not (message := receiver.receive()).ended: receiver.start_commit(message.end)
        receiver.commit(message.end)
else:
    with taketurns.Endpoint(key) as endpoint:
        sender, end, caught, escaped = endpoint.open_sender("127.0.0.1:7000", "s"), time.monotonic() + 4, 0, 0
        signal.signal(signal.SIGALRM, handler)
        if not CONTROL: signal.setitimer(signal.ITIMER_REAL, 0.005, 0.005)
        try:
            while time.monotonic() < end:
                try:
                    is_armed = True
                    sender.send(bytes(100_000))
                    is_armed = False
                except Timeout: caught += 1
        except Timeout: escaped = 1
        signal.setitimer(signal.ITIMER_REAL, 0)
        sender.finish()
        verdict(escaped, f"{escaped} exception escaped its try block, after {caught} were caught")
J
local_ranks
conclude
