#!/usr/bin/env -S python3 -B
"""B1 and F4: the sending loop writes each file as `outgoing`, with a state folder of its own. The first output is moved
away once it is whole. The receiving machine restarts, and its loop runs again from the top. The finished first `recv`
reopens its stream at the start, so Inbox::is_stranger() no longer compares the senders' state folders. It takes the
second file for its own, and both ends exit 0. CONTROL=1 sends the second file under another name."""

import os
from pathlib import Path

from lib.rig import CONTROL, MB, cannot, play, recv, send


def transfer(file, state):
    Path(file).write_bytes(os.urandom(MB))
    receiver, sender = (
        recv("--name=send-0", out="copy-0", state="recv-0"),
        send(f"--name={state}", file=file, state=state),
    )
    return sender.wait(), receiver.wait()


def script():
    if transfer("outgoing", "send-0") != (0, 0):
        cannot("a plain transfer failed")
    Path("copy-0").rename("archived")
    codes = transfer("another" if CONTROL else "outgoing", "send-1")
    return 0 in codes, f"the second send and the first recv exited {codes}"


play(script)
