#!/usr/bin/env -S python3 -B
"""F6 and O9: both ends are killed when the receiver lacks only the last 0.2% of the file. `send` comes back with an
empty state folder of another name, which the manual allows until the receiver has the whole file. But a label keeps
only the leading bits of the size, so FileReceiver takes the output for whole, and both ends fail with `diverged` on
every try. CONTROL=1 kills them when 1% is missing."""

import os
from pathlib import Path

from lib.rig import CONTROL, MB, cannot, play, recv, send, until


def script():
    first_burst = 10 * MB
    data = os.urandom(first_burst + (100_000 if CONTROL else 20_000))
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
