#!/usr/bin/env -S python3 -B
"""F2 and F4: in a batch on one address, `recv` is killed just as its sender exits after delivering a whole file, and is
run again, as the manual says. The sender's loop has gone on to the next file. The finished `recv` waits its whole
timeout, refuses that sender, and exits 1 with `diverged` although its output is whole and confirmed. The next `send`
fails with `diverged` too. CONTROL=1 does not kill it."""

import os
from pathlib import Path

from lib.rig import CONTROL, MB, cannot, play, recv, send


def script():
    for name in ("first", "second"):
        Path(name).write_bytes(os.urandom(MB))
    receiver, sender = (
        recv("--name=first", out="first.copy"),
        send("--name=first", file="first"),
    )
    if sender.child.wait() != 0:
        cannot("a plain transfer failed")
    if not CONTROL:
        receiver.kill()
        receiver = recv("--name=first", out="first.copy")
    sender = send("--name=second", file="second")
    first = receiver.wait()
    codes = first, recv("--name=second", out="second.copy").wait(), sender.wait()
    if any(codes):
        return True, f"the first recv, the second recv and the second send exited {codes}: {receiver.err}"
    are_right = [Path(name).read_bytes() == Path(f"{name}.copy").read_bytes() for name in ("first", "second")]
    return not all(are_right), f"all ends exited 0; the outputs are right: {are_right}"


play(script)
