#!/usr/bin/env -S python3 -B
"""F6 and O9: `send` is killed when the receiver holds part of the file, and comes back with an empty state folder of
another name, as from `mktemp -d`. The manual lets it, but `recv` decides whether to ignore the sender's folder only
when it opens its stream (FileReceiver::open_stream), and its output was empty then. Both ends fail at the timeout.
CONTROL=1 restarts `recv` too."""

import os
from pathlib import Path

from lib.rig import CONTROL, MB, play, recv, send, until


def script():
    data = os.urandom(5 * MB)
    Path("data").write_bytes(data)
    receiver, sender = recv(), send("--burst", "1MB", "--every", "500ms", state="first-state")
    until(lambda: sender.acked > 0, "a part was acknowledged")
    sender.kill()
    if CONTROL:
        receiver.kill()
        receiver = recv()
    sender = send(state="second-state")
    codes = sender.wait(), receiver.wait()
    return codes != (0, 0) or Path("copy").read_bytes() != data, f"send and recv exited {codes}: {receiver.err}"


play(script)
