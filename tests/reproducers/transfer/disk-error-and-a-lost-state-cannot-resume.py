#!/usr/bin/env -S python3 -B
"""The output's device fails for a moment, so `recv` exits with `storage`, and its state folder is then lost. The cache
still holds the sender's bytes. The next `recv` finds them equal, drops the cache to read the disk, and takes the hole
for another program's write. It fails with `diverged`, as does every later run. CONTROL=1 keeps the state folder."""

import os
import shutil
from pathlib import Path

from lib.rig import CONTROL, MB, cannot, play, recv, send, until
from lib.volume import Volume


def script():
    data = os.urandom(40 * MB)
    Path("data").write_bytes(data)
    volume = Volume("volume", os.environ.get("MOUNT", "nodioread_nolock"))
    copy = volume.folder / "copy"
    receiver, sender = recv(out=copy), send("--every", "1s")
    until(lambda: sender.acked >= 16 * MB, "the first burst was acknowledged")
    with volume.outage():
        receiver.wait()
    if "storage" not in receiver.err:
        cannot(f"recv did not meet the outage: {receiver.err}")
    sender.kill()
    if not CONTROL:
        shutil.rmtree("recv-state")

    errors = []
    for _ in range(3):  # The kernel may report the outage's errors once more.
        receiver, sender = recv(out=copy), send()
        if (sender.wait(), receiver.wait()) == (0, 0):
            volume.reboot()
            is_right = copy.read_bytes() == data
            return not is_right, f"the transfer resumed, and the disk holds the file: {is_right}"
        errors.append(receiver.err.strip())
    return True, f"three runs failed, the first with: {errors[0]}"


play(script, needs_root=True)
