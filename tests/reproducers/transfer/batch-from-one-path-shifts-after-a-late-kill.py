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
    if not CONTROL:
        # Neither end has its peer, so each must fail. The batch then goes on from the first file.
        for end in (receiver, sender):
            if end.wait() != 1 or "another transfer" not in end.err or end.acked:
                return True, f"an end without its peer exited {end.wait()}, at {end.acked} bytes: {end.err}"
        receiver = start_recv(0)
        if (sender := start_send(0, files)).wait() != 0:
            return True, f"the first send failed when both ends were run again: {sender.err}"
        sender = start_send(1, files)
    codes = [receiver.wait()]
    receiver = start_recv(1)
    codes.append(sender.wait())
    sender = start_send(2, files)
    codes += [receiver.wait(), start_recv(2).wait(), sender.wait()]
    are_right = [Path(f"copy-{index}").read_bytes() == file for index, file in enumerate(files)]
    return any(codes) or not all(are_right), f"the ends exited {codes}; the outputs are right: {are_right}"


play(script)
