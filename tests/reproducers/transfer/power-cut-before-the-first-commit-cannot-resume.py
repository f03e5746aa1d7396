#!/usr/bin/env -S python3 -B
"""F2 and F6: the power fails after `recv` has written to a new output and before its first commit, and leaves garbage
other than zeros. Both state folders are current, but every rerun fails with `diverged`, where release 0.2 resumes.
OutputFile::discard_from refuses a difference in the first 64 KiB unless a cursor has matched. CONTROL=1 leaves
zeros."""

import os
import shutil
from pathlib import Path

from lib.boot import reboot
from lib.rig import CONTROL, MB, cannot, play, recv, send, until


def script():
    data = os.urandom(64 * MB)
    Path("data").write_bytes(data)
    copy = Path("copy")
    for _ in range(20):
        receiver, sender = recv(), send()
        until(lambda: copy.exists() and copy.stat().st_size > 0, "recv had begun to write")
        receiver.kill()
        sender.kill()
        if sender.acked == 0:
            break
        copy.unlink()
        for folder in ("recv-state", "send-state"):
            shutil.rmtree(folder)
    else:
        cannot("recv always committed before it was killed")
    reboot()
    size = copy.stat().st_size
    copy.write_bytes(bytes(size) if CONTROL else os.urandom(size))
    receiver, sender = recv(), send()
    codes = sender.wait(), receiver.wait()
    return codes != (0, 0) or copy.read_bytes() != data, f"send and recv exited {codes}: {receiver.err}"


play(script)
