#!/usr/bin/env -S python3 -B
"""B1, F4 and F6: a loop sends a growing log from one path, with state folders and an output for each version. The first
`recv` gets its state folder back from a backup that was made while the file was under way, and its loop runs again
from the top. Inbox::is_stranger() assumes that no loop of senders can have gone on then, and ignores the sender's
folder. So the second version lands in the first output, and both ends exit 0. CONTROL=1 restores nothing."""

import os
import shutil
from pathlib import Path

from lib.rig import CONTROL, MB, cannot, play, recv, send, until


def script():
    first = os.urandom(4 * MB)
    Path("data").write_bytes(first)
    receiver, sender = (
        recv("--name=0", out="copy-0", state="recv-0"),
        send("--name=0", "--burst", "1MB", "--every", "500ms", state="send-0"),
    )
    until(lambda: sender.acked > 0, "a part was acknowledged")
    shutil.copytree("recv-0", "backup")
    if (sender.wait(), receiver.wait()) != (0, 0):
        cannot("a plain transfer failed")
    if not CONTROL:
        shutil.rmtree("recv-0")
        Path("backup").rename("recv-0")

    Path("data").write_bytes(first + os.urandom(MB))
    receiver, sender = recv("--name=0", out="copy-0", state="recv-0"), send("--name=1", state="send-1")
    codes = sender.wait(), receiver.wait()
    copy = Path("copy-0").read_bytes()
    figure = f"the second send and the first recv exited {codes}, and {len(copy) - len(first)} bytes were added"
    return codes[0] == 0 or copy != first, figure


play(script)
