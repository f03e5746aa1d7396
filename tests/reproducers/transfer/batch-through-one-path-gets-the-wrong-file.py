#!/usr/bin/env -S python3 -B
"""B1 and F4: the receiving loop takes each file as `incoming`, with a state folder of its own, and then renames it. The
sending machine restarts after the first file, and its loop runs again from the top. The finished first `send` takes the
second `recv` for its own peer on an empty disk, because the output's path is the same, and sends the first file again.
Both exit 0, and the second output holds the first file. CONTROL=1 receives each file under its own name."""

import os
from pathlib import Path

from lib.rig import CONTROL, MB, cannot, play, recv, send


def start_receiver(name):
    return recv(f"--name={name}", out=f"{name}.copy" if CONTROL else "incoming", state=f"recv-{name}")


def keep(name):
    if not CONTROL:
        Path("incoming").rename(f"{name}.copy")


def script():
    for name in ("first", "second"):
        Path(name).write_bytes(os.urandom(MB))
    receiver, sender = start_receiver("first"), send("--name=first", file="first", state="send-first")
    if (sender.wait(), receiver.wait()) != (0, 0):
        cannot("a plain transfer failed")
    keep("first")
    receiver, sender = start_receiver("second"), send("--name=first", file="first", state="send-first")
    codes = sender.wait(), receiver.wait()
    keep("second")
    is_wrong = codes[1] == 0 and Path("second.copy").read_bytes() != Path("second").read_bytes()
    return is_wrong, f"send and recv exited {codes}; the second output holds the wrong file: {is_wrong}"


play(script)
