"""send and recv that find state or an output from before."""

import os
import random
import shutil
from pathlib import Path

from transfer_test import SIZE, TransferTest, flip_byte


class Resuming(TransferTest):
    def test_with_another_burst_size(self):
        self.interrupt_at(1_000_001)
        self.completes("--burst", "70KB")

    def test_wiped_receiver_state(self):
        self.interrupt_at(1_000_000)
        shutil.rmtree(self.transfer.recv_state)
        self.completes_by_writing_from(0)

    def test_equal_bytes_leave_the_outputs_time_alone(self):
        self.completes()
        modified = self.transfer.out.stat().st_mtime_ns
        shutil.rmtree(self.transfer.recv_state)
        self.transfer.note_lost_cursor()
        before = len(self.transfer.events())
        self.completes()
        self.assertNotIn("writing", [event for event, _ in self.transfer.events()[before:]])
        self.assertEqual(self.transfer.out.stat().st_mtime_ns, modified)

    def test_wiped_sender_state(self):
        self.interrupt_at(1_000_000)
        shutil.rmtree(self.transfer.send_state)
        self.completes()

    def test_old_receiver_state(self):
        self.interrupt_at(500_000)
        old = shutil.copytree(self.transfer.recv_state, self.transfer.folder / "old")
        self.interrupt_at(700_000)
        shutil.rmtree(self.transfer.recv_state)
        old.rename(self.transfer.recv_state)
        self.completes_by_writing_from(500_000)

    def test_damaged_state_at_both_ends(self):
        self.interrupt_at(1_000_000)
        for file in [*self.transfer.recv_state.iterdir(), *self.transfer.send_state.iterdir()]:
            file.write_bytes(random.Random(1).randbytes(file.stat().st_size))
        self.completes_by_writing_from(0)

    def test_rubbish_past_the_acknowledged_bytes(self):
        self.interrupt_at(1_000_000)
        with self.transfer.out.open("ab") as out:
            out.write(bytes(SIZE))
        self.completes()

    def test_rubbish_past_the_acknowledged_bytes_under_the_older_state_folder(self):
        self.interrupt_at(1_000_000)
        (self.transfer.recv_state / self.transfer.state_file("claim")).rename(self.transfer.recv_state / "output")
        with self.transfer.out.open("ab") as out:
            out.write(bytes(SIZE))
        self.completes()

    def test_other_bytes_are_replaced_only_after_a_reboot_and_are_kept(self):
        self.interrupt_at(1_000_000)
        with self.transfer.out.open("ab") as out:
            out.write(b"perhaps the user's")
        self.receiver_refuses("diverged: .*shorten the file to 1000000 bytes")
        self.reboot_receiver()
        self.completes()
        kept = [file.read_bytes() for file in self.transfer.recv_state.glob("replaced-*")]
        self.assertEqual(kept, [b"perhaps the user's"])

    def copy_without_its_mark(self):
        shutil.copyfile(self.transfer.out, self.transfer.folder / "bare").replace(self.transfer.out)

    def test_an_unmarked_output_keeps_other_bytes_and_resumes_once_it_is_shortened(self):
        self.interrupt_at(1_000_000)
        with self.transfer.out.open("ab") as out:
            out.write(bytes(byte ^ 1 for byte in self.transfer.source.read_bytes()[1_000_000:1_000_100]))
        self.copy_without_its_mark()
        self.receiver_refuses("diverged: .*shorten the file to 1000000 bytes")
        os.truncate(self.transfer.out, 1_000_000)
        self.completes()

    def test_a_hole_in_an_unmarked_output_is_filled(self):
        self.interrupt_at(1_000_000)
        with self.transfer.out.open("ab") as out:
            out.write(bytes(4096) + self.transfer.source.read_bytes()[1_004_096:2_500_000])
        self.copy_without_its_mark()
        self.completes()

    def test_the_mark_lasts_as_long_as_the_transfer(self):
        self.interrupt_at(1_000_000)
        self.assertIn("user.taketurns.unfinished", os.listxattr(self.transfer.out))
        self.completes()
        self.assertNotIn("user.taketurns.unfinished", os.listxattr(self.transfer.out))

    def refuses_what_another_folder_has_finished(self, tail):
        self.interrupt_at(1_000_000)
        folders = self.transfer.send_state, self.transfer.recv_state
        self.transfer.send_state, self.transfer.recv_state = (folder.with_suffix(".next") for folder in folders)
        self.transfer.source.write_bytes(self.transfer.source.read_bytes()[:1_000_000] + tail)
        self.completes_by_writing_from(0)
        self.transfer.send_state, self.transfer.recv_state = folders
        self.transfer.fill(SIZE)
        self.receiver_refuses("diverged: .*out holds other data")

    def test_what_another_folder_has_finished_is_no_rubbish(self):
        self.refuses_what_another_folder_has_finished(b"the next version")

    def test_zeros_that_another_folder_has_finished_are_no_rubbish(self):
        self.refuses_what_another_folder_has_finished(bytes(5000))

    def test_more_than_can_be_in_flight_is_no_rubbish(self):
        self.interrupt_at(1_000_000)
        os.truncate(self.transfer.out, 200_000_000)
        self.transfer.send()
        self.fails(self.transfer.recv(), "diverged: .*out holds other data")
        self.assertEqual(self.transfer.out.stat().st_size, 200_000_000)

    def test_output_and_state_move_to_another_folder(self):
        self.interrupt_at(1_000_000)
        with self.transfer.out.open("ab") as out:
            out.write(bytes(1000))
        self.transfer.recv_state = shutil.copytree(self.transfer.recv_state, self.transfer.folder / "new/recv-state")
        self.transfer.out = Path(shutil.copy(self.transfer.out, self.transfer.folder / "new"))
        self.completes()

    def test_truncated_output(self):
        self.interrupt_at(1_000_000)
        os.truncate(self.transfer.out, 1234)
        self.completes_by_writing_from(0)

    def test_missing_output(self):
        self.interrupt_at(1_000_000)
        self.transfer.out.unlink()
        self.forget_log()
        self.completes()

    def test_changed_output(self):
        self.interrupt_at(1_000_000)
        flip_byte(self.transfer.out, 5)
        self.receiver_refuses("diverged: .*out holds other data")

    def test_full_disk(self):
        sender = self.transfer.send()
        self.fails(self.transfer.recv(DISK_ROOM="1500000"), "storage: cannot write .*out: No space left")
        self.fails(sender, "aborted: .*No space left")
        self.completes()

    def test_changed_source(self):
        self.interrupt_at(1_000_000)
        flip_byte(self.transfer.source, 999_999)
        self.sender_refuses("diverged: .*source is not the file")
        shutil.rmtree(self.transfer.send_state)
        self.sender_refuses("diverged: .*source is not the file")
        flip_byte(self.transfer.source, 999_999)
        self.completes()

    def test_shortened_source(self):
        self.interrupt_at(1_000_000)
        os.truncate(self.transfer.source, 999_999)
        self.sender_refuses("diverged: .*it has 999999 bytes")

    def test_grown_source(self):
        self.interrupt_at(1_000_000)
        os.truncate(self.transfer.source, 2 * SIZE)
        self.completes()


class ExistingOutput(TransferTest):
    def test_unrelated(self):
        self.transfer.out.write_text("a thesis")
        self.receiver_refuses("diverged: .*byte 0 differs")

    def test_earlier_version(self):
        shutil.copy(self.transfer.source, self.transfer.out)
        flip_byte(self.transfer.out, SIZE - 1)
        self.receiver_refuses(f"diverged: .*byte {SIZE - 1} differs")

    def test_longer(self):
        self.transfer.out.write_bytes(self.transfer.source.read_bytes() + b"more")
        self.receiver_refuses(f"diverged: .*it has {SIZE + 4} bytes")
