"""Sources whose times do not show writes through a mapping."""

import fcntl
import mmap
import os
import subprocess
import tempfile
from pathlib import Path

from harness import PATIENCE, PROGRAM
from transfer_test import SIZE, TransferTest


class SourcesInMemory(TransferTest):
    def setUp(self):
        super().setUp()
        self.transfer.source = Path(self.enterContext(tempfile.TemporaryDirectory(dir="/dev/shm"))) / "source"
        self.transfer.fill(SIZE)

    def test_a_mapped_source_is_refused_until_it_is_unmapped(self):
        with self.transfer.source.open("r+b") as file, mmap.mmap(file.fileno(), SIZE):
            self.fails(self.transfer.send("--timeout", "1s"), "storage: .*source changes.*close or unmap")
            self.completes("--no-other-writers")
        with self.transfer.source.open("rb") as file, mmap.mmap(file.fileno(), SIZE, prot=mmap.PROT_READ):
            self.completes()

    def test_a_writer_is_let_in_and_fails_an_idle_sender(self):
        receiver, sender = self.transfer.recv(), self.transfer.send("--burst", "1MB", "--every", "1000s")
        self.wait_for_ack(1)
        self.transfer.source.open("r+b").close()
        self.fails(sender, "diverged: .*source was opened for writing")
        self.fails(receiver, "aborted")
        self.completes()

    def test_a_memfd_must_be_sealed(self):
        file = self.enterContext(open(os.memfd_create("source", os.MFD_ALLOW_SEALING), "wb"))  # noqa: SIM115
        self.transfer.source = Path(f"/proc/{os.getpid()}/fd/{file.fileno()}")
        self.transfer.fill(SIZE)
        self.fails(self.transfer.send("--timeout", "1s"), "storage: .*not sealed")
        fcntl.fcntl(file, fcntl.F_ADD_SEALS, fcntl.F_SEAL_WRITE)
        self.completes()

    def test_an_overlay_in_memory_is_refused(self):
        script = f"""mkdir low up work all && mount -t overlay - all -o lowerdir=low,upperdir=up,workdir=work || exit
            echo data > all/source
            '{PROGRAM}' send --to 127.0.0.1:9 --name x --key '{self.transfer.key}' --state s --timeout 1s all/source"""
        options = {"cwd": self.transfer.source.parent, "capture_output": True, "text": True, "timeout": PATIENCE}
        errors = subprocess.run(["unshare", "-rmn", "sh", "-c", script], check=False, **options).stderr
        if not errors.startswith("taketurns:"):
            self.skipTest(errors)
        self.assertRegex(errors, "storage: .*overlay")
