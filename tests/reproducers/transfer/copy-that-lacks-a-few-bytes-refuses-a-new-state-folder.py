#!/usr/bin/env -S python3 -B
"""F6 and O9: a file is one byte longer than a burst, and both ends are killed after that burst. `send` comes back with
an empty state folder of another name, which the manual allows until the receiver has the whole file. But a label tells
sizes apart only to four in a million, so FileReceiver takes the output for whole, and both ends fail with `diverged`.
CONTROL=1 makes the file 100 bytes longer than the burst."""

import os
from pathlib import Path

from lib.rig import CONTROL, MB, cannot, play, recv, send, until


def script():
    first_burst = 10 * MB
    data = os.urandom(first_burst + (100 if CONTROL else 1))
    Path("data").write_bytes(data)
    receiver, sender = recv(), send("--burst", "10MB", "--every", "30s", state="first-state")
    until(lambda: sender.acked >= first_burst, "the first burst was acknowledged")
    sender.kill()
    receiver.kill()
    if Path("copy").stat().st_size != first_burst:
        cannot("the output is not the first burst")
    receiver, sender = recv(), send(state="second-state")
    codes = sender.wait(), receiver.wait()
    return codes != (0, 0) or Path("copy").read_bytes() != data, f"send and recv exited {codes}: {receiver.err}"


play(script)
