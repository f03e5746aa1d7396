"""A real ext4 file system in an image file, whose power can be cut. Needs root."""

import fcntl
import os
import struct
import subprocess

SHUT_DOWN = 0x8004587D  # EXT4_IOC_SHUTDOWN
WITHOUT_FLUSHING = struct.pack("I", 2)


class LoopDisk:
    def __init__(self, folder):
        self.folder, self.image = folder, folder.with_suffix(".img")
        folder.mkdir()
        subprocess.run(["mkfs.ext4", "-q", self.image, "256M"], check=True, stdout=subprocess.DEVNULL)
        self.mount()

    def mount(self):
        subprocess.run(["mount", "-o", "loop", self.image, self.folder], check=True)

    def close(self):
        subprocess.run(["umount", self.folder], check=True)

    def cut_power(self):
        """Loses the page cache and the unwritten journal, and recovers as after a boot."""
        descriptor = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(descriptor, SHUT_DOWN, WITHOUT_FLUSHING)
        os.close(descriptor)
        self.close()
        self.mount()
