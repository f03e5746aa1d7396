#!/usr/bin/env -S python3 -B
"""F2 and F6: the receiver's state, "a small folder", is on a volume of 2 MB, and a power cut leaves 4 MB of garbage
after the acknowledged bytes. Every rerun fails with `storage`, where release 0.2 resumes. OutputFile::keep_copy needs
up to 96 MiB there, and leaves its partial copy, which keeps the volume full. CONTROL=1 gives the volume 20 MB."""

import os
from pathlib import Path

from lib.boot import reboot
from lib.rig import CONTROL, MB, cleanup, play, recv, send, sh, until


def script():
    data = os.urandom(12 * MB)
    Path("data").write_bytes(data)
    sh(f"mkdir recv-state && mount -t tmpfs -o size={20 if CONTROL else 2}m,mode=700 none recv-state")
    cleanup.callback(sh, "umount -l recv-state")
    receiver, sender = recv(), send("--burst", "1MB", "--every", "500ms")
    until(lambda: sender.acked >= 2 * MB, "part of the file was acknowledged")
    receiver.kill()
    sender.kill()
    reboot()
    with Path("copy").open("ab") as copy:
        copy.write(os.urandom(4 * MB))
    for _ in range(2):
        receiver, sender = recv(), send()
        codes = sender.wait(), receiver.wait()
    is_broken = codes != (0, 0) or Path("copy").read_bytes() != data
    return is_broken, f"send and recv exited {codes} at the second try: {receiver.err}"


play(script)
