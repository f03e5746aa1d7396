#!/usr/bin/env -S python3 -B
"""B1, F4 and F7: as restored-recv-takes-the-next-file-after-the-source-shrank, but before the restore another file is
sent to the whole output by mistake. It fails with `diverged`, and the output is said to be left as it is. But that file
begins with the same megabyte, so OutputFile::store() has already removed the output's mark. The second version then
lands in the first output, and both ends exit 0. With CONTROL=1 the refused file differs from its first byte on."""

import os
import shutil
from pathlib import Path

from lib.rig import CONTROL, MB, cannot, play, recv, send, until


def script():
    first = os.urandom(4 * MB)
    Path("data").write_bytes(first + os.urandom(MB))
    receiver, sender = (
        recv("--name=0", out="copy-0", state="recv-0"),
        send("--name=0", "--burst", "1MB", "--every", "30s", state="send-0"),
    )
    until(lambda: sender.acked > 0, "a part was acknowledged")
    shutil.copytree("recv-0", "backup")
    sender.kill()
    Path("data").write_bytes(first)
    sender = send("--name=0", state="send-0")
    if (sender.wait(), receiver.wait()) != (0, 0):
        cannot("a plain transfer failed")

    Path("data").write_bytes(first[: 0 if CONTROL else 2 * MB] + os.urandom(2 * MB))
    receiver, sender = recv("--name=other", out="copy-0", state="recv-other"), send("--name=other", state="send-other")
    if (sender.wait(), receiver.wait()) != (1, 1):
        cannot("the other file was not refused")
    shutil.rmtree("recv-0")
    Path("backup").rename("recv-0")

    Path("data").write_bytes(first + os.urandom(MB))
    receiver, sender = recv("--name=0", out="copy-0", state="recv-0"), send("--name=1", state="send-1")
    codes = sender.wait(), receiver.wait()
    copy = Path("copy-0").read_bytes()
    figure = f"the second send and the first recv exited {codes}, and {len(copy) - len(first)} bytes were added"
    return codes[0] == 0 or copy != first, figure


play(script)
