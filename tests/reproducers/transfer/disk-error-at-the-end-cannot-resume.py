#!/usr/bin/env -S python3 -B
"""F6 and F8: the device of an ext4 with default options fails while the file's last megabyte is being written. Its
syncs take 0.2 s. `recv` checks the output in the cache and removes its mark before the last sync has succeeded, and
then exits with `storage`. The damage is now taken for the user's data, so every later run fails, on a disk that works.
CONTROL=1 adds a burst after the one that fails."""

import os
from pathlib import Path

from lib.rig import CONTROL, LIB, MB, cannot, play, recv, send, sh, until
from lib.volume import Volume


class PlainVolume(Volume):
    def _mount(self):
        sh(f"mount -o loop '{self.image}' '{self.folder}'")
        self.device = sh(f"findmnt -n -o SOURCE --mountpoint '{self.folder}'").strip()


def script():
    data = os.urandom((33 if CONTROL else 17) * MB)
    Path("data").write_bytes(data)
    volume = PlainVolume("volume")
    copy = volume.folder / "copy"
    sh(f"cc -shared -fPIC -O1 '{LIB}/disk.c' -o disk.so -ldl")
    os.environ.update(LD_PRELOAD=os.path.abspath("disk.so"), DISK_PATH=str(copy), DISK_CALLS="sync", DISK_DELAY="200")
    receiver, sender = recv(out=copy), send("--every", "2s")
    del os.environ["LD_PRELOAD"]
    until(lambda: sender.acked >= 16 * MB, "the first burst was acknowledged")
    with volume.outage():
        receiver.wait()
    if "storage" not in receiver.err:
        cannot(f"recv did not meet the outage: {receiver.err}")
    sender.kill()
    volume.reboot()

    for _ in range(4):
        receiver, sender = recv(out=copy), send()
        if (sender.wait(), receiver.wait()) == (0, 0):
            volume.reboot()
            is_right = copy.read_bytes() == data
            return not is_right, f"it resumed, and the file on the disk is {'right' if is_right else 'wrong'}"
    return True, f"4 of 4 runs after the outage failed, with marks {os.listxattr(copy)}: {receiver.err}"


play(script, needs_root=True)
