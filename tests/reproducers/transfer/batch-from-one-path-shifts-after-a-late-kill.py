#!/usr/bin/env -S python3 -B
"""B1 and F4: the sending loop writes each file as `outgoing`, and sends it with a state folder of its own. Two files in
a row are equal. The first `recv` is killed just after its sender has exited, and is run again, as the manual says. It
takes the second `send` for its own peer on an empty disk, because a sender's label is only its file's path (label_of),
and confirms it. So the third file lands in the second output, and all of those ends exit 0. CONTROL=1 kills nothing."""

import os
from pathlib import Path

from lib.rig import CONTROL, MB, cannot, play, recv, send


def start_send(index, files):
    Path("outgoing").write_bytes(files[index])
    return send(f"--name={index}", file="outgoing", state=f"send-{index}")


def start_recv(index):
    return recv(f"--name={index}", out=f"copy-{index}", state=f"recv-{index}")


def script():
    files = [*[os.urandom(MB)] * 2, os.urandom(MB)]
    receiver = start_recv(0)
    if start_send(0, files).wait() != 0:
        cannot("a plain transfer failed")
    if not CONTROL:
        receiver.kill()
        receiver = start_recv(0)
    sender = start_send(1, files)
    if receiver.wait() != 0:
        return False, f"the first recv failed: {receiver.err}"
    receiver = start_recv(1)
    if sender.wait() != 0:
        return False, f"the second send failed: {sender.err}"
    sender = start_send(2, files)
    is_wrong = receiver.wait() == 0 and Path("copy-1").read_bytes() != files[1]
    return is_wrong, f"the second send exited 0 and its recv {receiver.wait()}; it holds the third file: {is_wrong}"


play(script)
