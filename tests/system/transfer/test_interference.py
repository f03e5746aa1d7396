"""What other processes can do to a transfer while it runs."""

import mmap
import os
import shutil
import signal

from harness import kill
from transfer_test import TransferTest, flip_byte


class Interference(TransferTest):
    def setUp(self):
        super().setUp()
        self.receiver, self.sender = self.transfer.recv(), self.transfer.send("--burst", "100KB", "--every", "100ms")
        self.wait_for_ack(1)

    def test_source_changes(self):
        flip_byte(self.transfer.source, 0)
        self.fails(self.sender, "diverged: .*changed while it was being sent")
        self.fails(self.receiver, "aborted")

    def test_source_changes_and_its_time_is_set_back(self):
        self.sender.send_signal(signal.SIGSTOP)
        before = self.transfer.source.stat()
        flip_byte(self.transfer.source, 0)
        os.utime(self.transfer.source, ns=(before.st_atime_ns, before.st_mtime_ns))
        self.sender.send_signal(signal.SIGCONT)
        self.fails(self.sender, "diverged: .*changed while it was being sent")
        self.fails(self.receiver, "aborted")

    def test_source_gets_another_mode(self):
        self.transfer.source.chmod(0o400)
        self.succeeds(self.sender)
        self.succeeds(self.receiver)
        self.transfer.check_complete()

    def test_receiver_comes_back_with_nothing(self):
        self.wait_for_ack(500_000)
        kill(self.receiver)
        shutil.rmtree(self.transfer.recv_state)
        self.transfer.out.unlink()
        receiver = self.transfer.recv()
        self.succeeds(self.sender)
        self.succeeds(receiver)
        counts = [number for event, number in self.transfer.events() if event == "acked"]
        self.assertEqual(counts, sorted(set(counts)))
        self.assertTrue(self.transfer.out.read_bytes() == self.transfer.source.read_bytes())

    def test_paused_sender_wakes_fenced(self):
        self.sender.send_signal(signal.SIGSTOP)
        self.transfer.send_state = shutil.copytree(self.transfer.send_state, self.transfer.folder / "copy")
        successor = self.transfer.send("--burst", "200KB", "--every", "200ms")
        self.wait_for_ack(self.transfer.highest("acked") + 400_000)
        self.sender.send_signal(signal.SIGCONT)
        self.fails(self.sender, "fenced")
        self.succeeds(successor)
        self.succeeds(self.receiver)
        self.transfer.check_complete()

    def test_output_takes_one_receiver(self):
        self.sender.send_signal(signal.SIGSTOP)
        self.transfer.recv_state = self.transfer.folder / "other"
        self.transfer.move_receiver()
        self.fails(self.transfer.recv(), "storage: another process is writing")

    def test_output_is_removed(self):
        self.transfer.out.unlink()
        self.fails(self.receiver, "diverged: .*removed")
        self.fails(self.sender, "aborted")

    def test_output_changes(self):
        flip_byte(self.transfer.out, 0)
        self.fails(self.receiver, "diverged: .*differ")
        self.fails(self.sender, "aborted")


class MappedWrites(TransferTest):
    """A write to a mapped page that is already dirty moves none of the file's times."""

    def change_first_byte_midway(self, path):
        with path.open("r+b") as file, mmap.mmap(file.fileno(), 1) as mapped:
            mapped[0] = mapped[0]
            receiver, sender = self.transfer.recv(), self.transfer.send("--burst", "100KB", "--every", "100ms")
            self.wait_for_ack(self.transfer.highest("acked") + 100_000)
            mapped[0] ^= 1
        return receiver, sender

    def test_source(self):
        receiver, sender = self.change_first_byte_midway(self.transfer.source)
        self.fails(sender, "diverged: .*changed while it was being sent")
        self.fails(receiver, "aborted")

    def test_output(self):
        self.interrupt_at(1_000_000)
        receiver, sender = self.change_first_byte_midway(self.transfer.out)
        self.fails(receiver, "diverged: .*differ")
        self.fails(sender, "aborted")
