#!/usr/bin/env -S python3 -B
"""The output's device fails for a moment, so `recv` exits with `storage`. Both commands are run again and exit 0, but
some acknowledged bytes are only in the page cache, and are zeros after a clean reboot. CONTROL=1 kills `recv` instead.
"""

import os
from pathlib import Path

from lib.rig import CONTROL, MB, cannot, play, recv, send, until
from lib.volume import Volume


def script():
    data = os.urandom(40 * MB)
    Path("data").write_bytes(data)
    volume = Volume("volume")
    copy = volume.folder / "copy"
    receiver, sender = recv(out=copy), send("--every", "1s")
    until(lambda: sender.acked >= 16 * MB, "the first burst was acknowledged")
    if CONTROL:
        until(lambda: copy.stat().st_size > 16 * MB, "the second burst began")
        receiver.kill()
    else:
        with volume.outage():
            receiver.wait()
        if "storage" not in receiver.err:
            cannot(f"recv did not meet the outage: {receiver.err}")
    sender.kill()

    for _ in range(4):  # The kernel may report the outage's errors once more.
        receiver, sender = recv(out=copy), send()
        if (sender.wait(), receiver.wait()) == (0, 0):
            break
    else:
        cannot(f"the transfer did not resume: {sender.err} {receiver.err}")
    volume.reboot()
    held = copy.read_bytes()
    wrong = [] if held == data else [at for at, byte in enumerate(data) if at >= len(held) or held[at] != byte]
    return wrong, f"both ends exited 0 with acked {sender.acked}; wrong bytes on the disk: {len(wrong)} {wrong[:1]}"


play(script, needs_root=True)
