"""What the tests of the commands share."""

import tempfile
import unittest

from harness import Transfer, kill, outcome, wait_until

SIZE = 3_000_000
SLOWLY = ("--burst", "100KB", "--every", "50ms")


def flip_byte(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1]))


class TransferTest(unittest.TestCase):
    def setUp(self):
        self.transfer = Transfer(self.enterContext(tempfile.TemporaryDirectory()))
        self.addCleanup(self.transfer.close)
        self.transfer.fill(SIZE)

    def succeeds(self, process):
        code, errors = outcome(process)
        self.assertEqual(code, 0, errors)
        return errors

    def fails(self, process, pattern):
        code, errors = outcome(process)
        self.assertEqual(code, 1, errors)
        self.assertRegex(errors, pattern)

    def completes(self, *options):
        receiver = self.transfer.recv()
        self.succeeds(self.transfer.send(*options))
        self.succeeds(receiver)
        self.transfer.check_complete()

    def fails_alone(self, end, timeout="1s"):
        """A finished end that hears nobody fails, says that it had finished, and announces nothing."""
        before = self.transfer.events()
        self.fails(end("--timeout", timeout), "peer_silent: .*earlier run had finished")
        self.assertNotIn("acked", [event for event, _ in self.transfer.events()[len(before) :]])

    def completes_by_writing_from(self, offset):
        self.transfer.note_lost_cursor()
        before = len(self.transfer.events())
        self.completes()
        self.assertEqual(min(at for event, at in self.transfer.events()[before:] if event == "writing"), offset)

    def wait_for_ack(self, count):
        wait_until(lambda: self.transfer.highest("acked") >= count, f"{count} acknowledged bytes")

    def interrupt_at(self, count):
        """Kills both ends once exactly `count` more bytes are acknowledged."""
        goal = self.transfer.highest("acked") + count
        ends = [self.transfer.recv(), self.transfer.send("--burst", f"{count}B", "--every", "1000s")]
        self.wait_for_ack(goal)
        for end in ends:
            kill(end)

    def reboot_receiver(self):
        """Its claim ends with the name of the boot in which it was saved."""
        claim = self.transfer.recv_state / self.transfer.state_file("claim")
        flip_byte(claim, claim.stat().st_size - 1)

    def forget_log(self):
        self.transfer.log.write_text("")

    def sender_refuses(self, pattern):
        before = self.transfer.out.read_bytes()
        receiver = self.transfer.recv()
        self.fails(self.transfer.send(), pattern)
        kill(receiver)
        self.assertEqual(self.transfer.out.read_bytes(), before)

    def receiver_refuses(self, pattern):
        before = self.transfer.out.read_bytes()
        for _ in range(2):  # The first attempt must not have made the file ours.
            sender = self.transfer.send("--burst", "100KB")
            self.fails(self.transfer.recv(), pattern)
            kill(sender)
            self.assertEqual(self.transfer.out.read_bytes(), before)
