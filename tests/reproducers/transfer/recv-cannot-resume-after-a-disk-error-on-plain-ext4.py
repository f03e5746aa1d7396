#!/usr/bin/env -S python3 -B
"""F2, F6, F8. The device of an ext4 with default options fails for a moment, so recv exits with `storage`. Recent
kernels refuse to read the blocks of a failed write until they are written again. recv reads what lies past the
acknowledged bytes, so every later run fails too, on a disk that works. CONTROL=1 first cuts the output down to the
acknowledged bytes."""

import os
from pathlib import Path

from lib.rig import CONTROL, MB, cannot, play, recv, send, sh, until
from lib.volume import Volume


class PlainVolume(Volume):
    def _mount(self):
        sh(f"mount -o loop '{self.image}' '{self.folder}'")
        self.device = sh(f"findmnt -n -o SOURCE --mountpoint '{self.folder}'").strip()


def script():
    data = os.urandom(40 * MB)
    Path("data").write_bytes(data)
    volume = PlainVolume("volume")
    copy = volume.folder / "copy"
    receiver, sender = recv(out=copy), send("--every", "1s")
    until(lambda: sender.acked >= 16 * MB, "the first burst was acknowledged")
    with volume.outage():
        receiver.wait()
    if "storage" not in receiver.err:
        cannot(f"recv did not meet the outage: {receiver.err}")
    sender.kill()
    if CONTROL:
        os.truncate(copy, sender.acked)

    for _ in range(4):  # The kernel may report the outage's errors once more.
        receiver, sender = recv(out=copy), send()
        if (sender.wait(), receiver.wait()) == (0, 0):
            volume.reboot()
            is_right = copy.read_bytes() == data
            return not is_right, f"it resumed, and the file on the disk is {'right' if is_right else 'wrong'}"
    return True, f"4 of 4 runs after the outage failed, the last with: {receiver.err.splitlines()[-1]}"


play(script, needs_root=True)
