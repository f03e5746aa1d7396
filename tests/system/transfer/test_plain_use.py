"""keygen, send and recv, as a user runs them."""

import contextlib
import fcntl
import os
import pty
import signal
import subprocess
from pathlib import Path

from harness import PROGRAM, keygen, outcome
from transfer_test import SLOWLY, TransferTest


class PlainUse(TransferTest):
    def test_keys_are_new_each_time(self):
        self.assertRegex(self.transfer.key.read_text(), r"\A[0-9a-f]{64}\n\Z")
        self.assertNotEqual(keygen(self.transfer.folder / "other").read_text(), self.transfer.key.read_text())

    def test_acknowledgements_grow(self):
        self.completes("--burst", "300KB", "--every", "5ms")
        counts = [number for event, number in self.transfer.events() if event == "acked"]
        self.assertEqual(counts, sorted(set(counts)))

    def test_empty_file(self):
        self.transfer.fill(0)
        self.completes()

    def test_more_than_the_buffers_hold(self):
        self.transfer.fill(200_000_001)
        self.completes()

    def test_one_byte_bursts(self):
        self.transfer.fill(1000)
        self.completes("--burst", "1B")

    def test_terminal_gets_a_bar(self):
        master, terminal = pty.openpty()
        receiver = self.transfer.recv()
        to = "{}:{}".format(*self.transfer.listen)
        arguments = [
            "--name",
            self.transfer.name,
            "--key",
            self.transfer.key,
            "--state",
            self.transfer.send_state,
            self.transfer.source,
        ]
        subprocess.run([PROGRAM, "send", "--to", to, *arguments], stdout=subprocess.PIPE, stderr=terminal, check=True)
        os.close(terminal)
        shown = b""
        with contextlib.suppress(OSError):  # The kernel passes the text on in pieces, and fails a read after the last.
            while piece := os.read(master, 65536):
                shown += piece
        self.assertRegex(shown.decode(), r"\[#+\] 100%  3MB of 3MB")
        self.succeeds(receiver)

    def test_source_must_be_a_regular_file(self):
        self.transfer.source.unlink()
        self.fails(self.transfer.send(), "cannot open .*source: No such file")
        os.mkfifo(self.transfer.source)
        self.fails(self.transfer.send(), "not a regular file")

    def test_source_must_be_as_long_as_it_states(self):
        for path, difference in (("/proc/version", "more"), ("/sys/devices/system/cpu/online", "fewer")):
            self.transfer.source = Path(path)
            self.fails(self.transfer.send(), f"storage: {path} states a size of .* but holds {difference}")

    def test_source_under_a_lease(self):
        with self.transfer.source.open("r+b") as held:
            previous = signal.signal(signal.SIGIO, lambda *_: fcntl.fcntl(held, fcntl.F_SETLEASE, fcntl.F_UNLCK))
            self.addCleanup(signal.signal, signal.SIGIO, previous)
            fcntl.fcntl(held, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            self.completes()

    def test_output_folder_that_cannot_be_synced(self):
        receiver = self.transfer.recv(UNSYNCABLE_FOLDER=self.transfer.folder)
        self.succeeds(self.transfer.send())
        self.succeeds(receiver)
        self.transfer.check_complete()

    def test_state_folder_that_cannot_be_synced(self):
        receiver = self.transfer.recv(UNSYNCABLE_FOLDER=self.transfer.recv_state)
        self.succeeds(self.transfer.send())
        self.succeeds(receiver)
        self.transfer.check_complete()

    def test_state_folder_may_hold_the_users_files(self):
        self.transfer.recv_state.mkdir()
        own = self.transfer.recv_state / "output"
        own.write_text("what some other program printed")
        self.completes()
        self.assertEqual(own.read_text(), "what some other program printed")

    def test_users_file_of_a_claims_size_is_not_taken_for_one(self):
        self.transfer.recv_state.mkdir()
        own = self.transfer.recv_state / "output"
        own.write_text("just 16 letters.")
        self.completes()
        self.assertEqual(own.read_text(), "just 16 letters.")

    def test_state_folder_needs_a_name(self):
        self.transfer.recv_state = ""
        self.assertRegex(outcome(self.transfer.recv())[1], "--state: it must name a folder")
        self.assertFalse(self.transfer.out.exists())

    def test_state_folder_takes_one_process(self):
        self.transfer.recv()
        self.transfer.send(*SLOWLY[:3], "1000s")
        self.wait_for_ack(1)
        self.fails(self.transfer.send(), "storage: .*send-state")
