#!/usr/bin/env -S python3 -B
"""A state file is replaced by 2 MB of garbage, and the transfer never resumes. CONTROL=1 leaves 0.5 MB of garbage."""

import os
from pathlib import Path

from lib.rig import CONTROL, MB, play, recv, send, until


def script():
    data = os.urandom(4 * MB)
    Path("data").write_bytes(data)
    receiver, sender = recv(), send("--burst", "1MB", "--every", "300ms")
    until(lambda: sender.acked > 0, "part of the file was acknowledged")
    sender.kill()
    receiver.kill()
    next(Path("send-state").glob("*.sender")).write_bytes(os.urandom(MB // 2 if CONTROL else 2 * MB))
    receiver, sender = recv(), send()
    codes = sender.wait(), receiver.wait()
    return codes != (0, 0) or Path("copy").read_bytes() != data, f"send and recv exited {codes}: {sender.err}"


play(script)
