#!/usr/bin/env -S python3 -B
"""The output's device fails for a moment, so recv exits with `storage`. Another program, such as a viewer or a
scanner, has the partial output mapped for reading. Both commands are run again and exit 0, but acknowledged bytes are
only in the page cache, and are zeros after a clean reboot. CONTROL=1 closes the mapping before the second run."""

import mmap
import os
import pathlib
import sys
from pathlib import Path

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.rig import CONTROL, MB, cannot, play, recv, send, until
from lib.volume import Volume


def script():
    data = os.urandom(40 * MB)
    Path("data").write_bytes(data)
    volume = Volume("volume")
    copy = volume.folder / "copy"
    receiver, sender = recv(out=copy), send("--every", "1s")
    until(lambda: sender.acked >= 16 * MB, "the first burst was acknowledged")
    with volume.outage():
        receiver.wait()
    if "storage" not in receiver.err:
        cannot(f"recv did not meet the outage: {receiver.err}")
    sender.kill()
    with copy.open("rb") as file:
        view = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
    view.read()
    if CONTROL:
        view.close()

    for _ in range(4):  # The kernel may report the outage's errors once more.
        receiver, sender = recv(out=copy), send()
        if (sender.wait(), receiver.wait()) == (0, 0):
            break
    view.close()
    volume.reboot()
    held = copy.read_bytes()[: sender.acked]
    pages = range(0, sender.acked, 4096)
    wrong = sum(held[at : at + 4096] != data[at : min(at + 4096, sender.acked)] for at in pages)
    codes = sender.child.returncode, receiver.child.returncode
    return wrong, f"send and recv exited {codes} with acked {sender.acked}; wrong pages on the disk: {wrong}"


play(script, needs_root=True)
