#!/usr/bin/env -S python3 -B
"""F3 and F4: a finished output has a hole on its disk, as an earlier release could leave after a disk error. The page
cache still shows the right bytes, and a viewer has them mapped. Both ends are run again, and exit 0. CONTROL=1 makes no
hole."""

import mmap
import os
from pathlib import Path

from lib.rig import CONTROL, MB, cannot, play, recv, send
from lib.volume import Volume


def script():
    data = os.urandom(5 * MB)
    Path("data").write_bytes(data)
    volume = Volume("volume")
    copy = volume.folder / "copy"
    if [end.wait() for end in (recv(out=copy), send())] != [0, 0]:
        cannot("a plain transfer failed")
    with copy.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as view:
        view.read()
        with volume.image.open("r+b") as image:
            page = data[4096:8192]
            os.pwrite(image.fileno(), page if CONTROL else bytes(4096), image.read().index(page))
        codes = [end.wait() for end in (recv(out=copy), send())]
    volume.reboot()
    is_right = copy.read_bytes() == data
    return codes != [0 if is_right else 1] * 2, f"recv and send exited {codes}; the disk holds the file: {is_right}"


play(script, needs_root=True)
