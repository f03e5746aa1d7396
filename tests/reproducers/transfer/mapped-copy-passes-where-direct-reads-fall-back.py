#!/usr/bin/env -S python3 -B
"""F3 and F4: as cached-copy-passes-for-a-finished-output, on an ext4 with data=journal. No read can pass the mapped
pages there, so both ends exit 0 with a hole on the disk. CONTROL=1 makes no hole."""

import mmap
import os
from pathlib import Path

from lib.rig import CONTROL, MB, cannot, play, recv, send
from lib.volume import Volume


def script():
    data = os.urandom(5 * MB)
    Path("data").write_bytes(data)
    volume = Volume("volume", "data=journal")
    copy = volume.folder / "copy"
    if [end.wait() for end in (recv(out=copy), send())] != [0, 0]:
        cannot("a plain transfer failed")
    volume.reboot()
    with copy.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as view:
        view.read()
        with volume.image.open("r+b") as image:
            page = data[4096:8192]
            os.pwrite(image.fileno(), page if CONTROL else bytes(4096), image.read().rindex(page))
        codes = [end.wait() for end in (recv(out=copy), send())]
    volume.reboot()
    is_right = copy.read_bytes() == data
    return codes != [0 if is_right else 1] * 2, f"recv and send exited {codes}; the disk holds the file: {is_right}"


play(script, needs_root=True)
