"""Transfers where a system call is missing or forbidden, as on old kernels and in sandboxes."""

import ctypes
import errno
import platform
import struct
import tempfile
from pathlib import Path

from transfer_test import TransferTest

NUMBERS = {
    "x86_64": {
        "statx": 332,
        "posix_fadvise": 221,
        "sync_file_range": 277,
        "fstatfs": 138,
        "fsetxattr": 190,
        "flock": 73,
    },
    "aarch64": {"statx": 291, "posix_fadvise": 223, "sync_file_range": 84, "fstatfs": 44, "fsetxattr": 7, "flock": 32},
}[platform.machine()]
PR_SET_SECCOMP, PR_SET_NO_NEW_PRIVS, SECCOMP_MODE_FILTER = 22, 38, 2
LOAD, JUMP_IF_EQUAL, RETURN, WITH_ERRNO, ALLOW = 0x20, 0x15, 0x06, 0x50000, 0x7FFF0000


def forbid(call, answer):
    steps = [(LOAD, 0, 0, 0), (JUMP_IF_EQUAL, 0, 1, NUMBERS[call]), (RETURN, 0, 0, WITH_ERRNO | answer)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in [*steps, (RETURN, 0, 0, ALLOW)]))
    prctl = ctypes.CDLL(None).prctl
    assert prctl(PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0))) == 0
    assert prctl(PR_SET_SECCOMP, ctypes.c_ulong(SECCOMP_MODE_FILTER), struct.pack("HP", 4, ctypes.addressof(code))) == 0


class Sandboxes(TransferTest):
    def without(self, call, answer, *more):
        start = self.transfer.start
        self.transfer.start = lambda *given, **options: start(
            *given, **options, preexec_fn=lambda: [forbid(each, answer) for each in (call, *more)]
        )

    def resumes_without(self, call, answer):
        """Returns what the two ends print."""
        self.interrupt_at(1_000_000)
        self.without(call, answer)
        self.transfer.note_lost_cursor()  # If the cache cannot be dropped, what it holds is written again.
        receiver = self.transfer.recv()
        printed = [self.succeeds(self.transfer.send()), self.succeeds(receiver)]
        self.transfer.check_complete()
        return printed

    def test_each_optional_call_draws_one_warning(self):
        for call in ("statx", "posix_fadvise", "sync_file_range", "fstatfs"):
            for answer in (errno.ENOSYS, errno.EPERM):
                with self.subTest(call=call, answer=errno.errorcode[answer]):
                    self.setUp()
                    sender, _ = self.resumes_without(call, answer)
                    self.assertEqual(sender.count(f"{call} is not available here"), 1, sender)

    def test_an_output_that_cannot_be_marked_draws_a_warning(self):
        self.without("fsetxattr", errno.EOPNOTSUPP)
        receiver = self.transfer.recv()
        self.succeeds(self.transfer.send())
        self.assertIn("fsetxattr is not available here", self.succeeds(receiver))
        self.transfer.check_complete()

    def test_a_source_whose_writers_could_go_unseen_needs_a_statement(self):
        self.transfer.source = Path(self.enterContext(tempfile.TemporaryDirectory(dir="/dev/shm"))) / "source"
        self.transfer.fill(1000)
        self.without("fstatfs", errno.ENOSYS)
        self.fails(self.transfer.send("--timeout", "1s"), "storage: .*fstatfs.*--no-other-writers")
        self.completes("--no-other-writers")

    def test_a_file_that_may_be_shared_needs_statx_or_a_statement(self):
        self.without("fstatfs", errno.ENOSYS, "statx")
        for end in (self.transfer.send, self.transfer.recv):
            self.fails(end("--timeout", "1s"), "storage: .*statx.*--no-other-writers")
        receiver = self.transfer.recv("--no-other-writers")
        self.succeeds(self.transfer.send("--no-other-writers"))
        self.succeeds(receiver)

    def test_a_failing_file_server_is_still_an_error(self):
        self.without("statx", errno.ESTALE)
        self.fails(self.transfer.send(), "storage: cannot examine")

    def test_a_state_folder_needs_its_lock(self):
        self.without("flock", errno.ENOSYS)
        self.fails(self.transfer.recv(), "storage: cannot lock .* needs a file system with flock")
