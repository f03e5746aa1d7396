#!/usr/bin/env -S python3 -B
"""B1, F4 and F7: as restored-recv-takes-the-next-file-at-one-path, but the log grows while its first `send` is down,
and that `send` resumes with the longer version, as the manual allows. The backup's label then has another size than
the whole output, so FileReceiver takes the transfer to be under way. The second version lands in the first output,
and both ends exit 0. CONTROL=1 restores nothing."""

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
    sender.kill()
    first += os.urandom(1000)
    Path("data").write_bytes(first)
    sender = send("--name=0", state="send-0")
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
