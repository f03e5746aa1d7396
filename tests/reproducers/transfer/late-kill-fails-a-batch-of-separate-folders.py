#!/usr/bin/env -S python3 -B
"""F2: in a batch on one address, each file has state folders of its own. `recv` is run again after its sender has
exited, as it would be after a late kill. The next `send` cannot answer for another folder, so both fail with
`diverged`, although the output is whole. CONTROL=1 does not run it again."""

import os
from pathlib import Path

from lib.rig import CONTROL, MB, cannot, play, recv, send


def script():
    for name in ("first", "second"):
        Path(name).write_bytes(os.urandom(MB))
    receiver, sender = (
        recv("--name=first", out="first.copy", state="recv-first"),
        send("--name=first", file="first", state="send-first"),
    )
    if sender.child.wait() != 0:
        cannot("a plain transfer failed")
    if not CONTROL:
        receiver.kill()
        receiver = recv("--name=first", out="first.copy", state="recv-first")
    sender = send("--name=second", file="second", state="send-second")
    first = receiver.wait()
    codes = first, recv("--name=second", out="second.copy", state="recv-second").wait(), sender.wait()
    return any(codes), f"the first recv, the second recv and the second send exited {codes}: {receiver.err}"


play(script)
