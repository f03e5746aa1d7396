#!/usr/bin/env -S python3 -B
"""F3 and F4: as cached-copy-passes-for-a-finished-output, on an ext4 with data=journal. That accepts O_DIRECT, and
reads from the cache all the same. `recv` then does not even drop the cache, so nobody need map the output. Both ends
exit 0 with a hole on the disk. CONTROL=1 mounts it with data=ordered, where the hole must be found."""

import os
from pathlib import Path

from lib.rig import CONTROL, MB, cannot, play, recv, send, sh
from lib.volume import Volume


class JournalledVolume(Volume):
    def _mount(self):
        sh(f"mount -o loop,data={'ordered' if CONTROL else 'journal'} '{self.image}' '{self.folder}'")


def script():
    data = os.urandom(5 * MB)
    Path("data").write_bytes(data)
    volume = JournalledVolume("volume")
    copy = volume.folder / "copy"
    if [end.wait() for end in (recv(out=copy), send())] != [0, 0]:
        cannot("a plain transfer failed")
    volume.reboot()
    copy.read_bytes()
    with volume.image.open("r+b") as image:
        os.pwrite(image.fileno(), bytes(4096), image.read().rindex(data[4096:8192]))
    codes = [end.wait() for end in (recv(out=copy), send())]
    volume.reboot()
    if copy.read_bytes() == data:
        cannot("no hole was made")
    return codes != [1, 1], f"with a hole on the disk, recv and send exited {codes}"


play(script, needs_root=True)
