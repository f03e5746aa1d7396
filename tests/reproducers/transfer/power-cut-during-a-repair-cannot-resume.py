#!/usr/bin/env -S python3 -B
"""F2 and F6: a delivered output is removed, and the power fails while it is sent again, which leaves zeros after the
acknowledged bytes. Both state folders are current, but every rerun fails with `diverged`. Release 0.2 resumes. The
sender's Offer still names its old end, so FileReceiver::notice_old_state takes the receiver's state for an old one and
drops the claim. CONTROL=1 cuts the power in the first delivery."""

import os
from pathlib import Path

from lib.rig import CONTROL, MB, cannot, play, recv, send, until


def transfer():
    receiver, sender = recv(), send()
    return (sender.wait(), receiver.wait()), receiver.err


def script():
    data = os.urandom(8 * MB)
    Path("data").write_bytes(data)
    if not CONTROL:
        if transfer()[0] != (0, 0):
            cannot("a plain transfer failed")
        Path("copy").unlink()
    receiver, sender = recv(), send("--burst", "1MB", "--every", "500ms")
    until(lambda: 2 * MB <= sender.acked < len(data), "part of the file was acknowledged")
    receiver.kill()
    sender.kill()
    with Path("copy").open("ab") as copy:
        copy.write(bytes(4096))
    codes, error = transfer()
    return codes != (0, 0) or Path("copy").read_bytes() != data, f"send and recv exited {codes}: {error}"


play(script)
