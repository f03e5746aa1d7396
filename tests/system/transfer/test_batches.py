"""Several transfers use one address in turn, each under its own name."""

import copy
import os
import shutil
import tempfile
import time

from harness import Transfer, kill
from transfer_test import SIZE, TransferTest


class Batches(TransferTest):
    def next_transfer(self):
        other = Transfer(self.enterContext(tempfile.TemporaryDirectory()))
        self.addCleanup(other.close)
        other.key, other.listen = self.transfer.key, self.transfer.listen
        other.name = "next"
        other.fill(SIZE)  # Equal contents do not make it the same transfer.
        return other

    def stay_apart(self, sending, receiving, finished=None):
        """Runs the ends of two transfers. Each gives both names, and the `finished` one says that it was."""
        receiver, sender = receiving.recv("--timeout", "3s"), sending.send("--timeout", "3s")
        for end, own, other in ((sender, sending, receiving), (receiver, receiving, sending)):
            past = ".*earlier run had finished" if own is finished else ""
            self.fails(end, f'diverged: .*"{own.name}".*another transfer.*"{other.name}"{past}')

    def next_at_the_same_paths(self, **changes):
        other = copy.copy(self.transfer)
        self.addCleanup(other.close)
        vars(other).update(name="next", processes=[], **changes)
        return other

    def refuses_the_next_transfers_ends(self, finished=None):
        other = self.next_transfer()
        self.stay_apart(self.transfer, other, finished)
        self.stay_apart(other, self.transfer, finished)
        self.assertEqual((other.out.read_bytes(), other.events()), (b"", []))
        self.completes()
        self.transfer = other
        self.completes()

    def test_finished_transfer(self):
        self.completes()
        self.refuses_the_next_transfers_ends(finished=self.transfer)

    def test_finished_sender_waits_for_its_receiver_behind_a_finished_one(self):
        self.completes()
        earlier, self.transfer = self.transfer, self.next_transfer()
        self.completes()
        self.transfer.out.unlink()
        self.forget_log()
        before = earlier.recv()
        sender = self.transfer.send()
        time.sleep(0.5)  # They hear each other meanwhile.
        kill(before)
        self.succeeds(self.transfer.recv())
        self.succeeds(sender)
        self.transfer.check_complete()

    def test_unfinished_transfer(self):
        self.interrupt_at(1_000_000)
        self.refuses_the_next_transfers_ends()

    def test_next_receiver_at_the_same_path(self):
        self.interrupt_at(1_000_000)
        self.refuses_the_next_receiver_at_its_path()

    def refuses_the_next_receiver_at_its_path(self, finished=None):
        self.transfer.out.unlink()
        other = self.next_at_the_same_paths(recv_state=self.transfer.folder / "next-state")
        self.stay_apart(self.transfer, other, finished)
        self.assertEqual(self.transfer.out.read_bytes(), b"")

    def next_sender(self):
        return self.next_at_the_same_paths(send_state=self.transfer.folder / "next-state")

    def test_next_sender_of_an_equal_file_at_the_same_path(self):
        self.completes()
        self.stay_apart(self.next_sender(), self.transfer, finished=self.transfer)
        shutil.rmtree(self.transfer.send_state)
        self.completes()

    def test_next_sender_at_the_same_path_once_the_output_was_taken_away(self):
        self.completes()
        self.transfer.out.unlink()
        self.transfer.fill(SIZE, seed=2)
        for _ in range(2):  # The first attempt must not have made it forget its sender.
            self.stay_apart(self.next_sender(), self.transfer)
        self.assertEqual(self.transfer.out.read_bytes(), b"")

    def test_sender_returns_with_a_new_state_folder_to_a_running_receiver(self):
        receiver = self.transfer.recv("--timeout", "10s")
        sender = self.transfer.send("--burst", "1MB", "--every", "1000s")
        self.wait_for_ack(1_000_000)
        kill(sender)
        self.transfer.send_state = self.transfer.folder / "new-state"
        self.succeeds(self.transfer.send("--timeout", "10s"))
        self.succeeds(receiver)
        self.transfer.check_complete()

    def test_next_sender_at_the_same_path_once_the_receivers_state_was_restored(self):
        self.interrupt_at(1_000_000)
        backup = shutil.copytree(self.transfer.recv_state, self.transfer.folder / "backup")
        self.completes()
        self.refuses_the_next_sender_after_a_restore(backup)

    def test_next_sender_after_a_restore_from_before_the_source_shrank(self):
        self.interrupt_at(1_000_000)
        backup = shutil.copytree(self.transfer.recv_state, self.transfer.folder / "backup")
        os.truncate(self.transfer.source, 1_000_000)  # The output's bytes are then just as at the backup.
        self.completes()
        self.refuses_the_next_sender_after_a_restore(backup)

    def test_next_sender_after_a_restore_beside_a_copy_of_the_output(self):
        self.interrupt_at(1_000_000)
        backup = shutil.copytree(self.transfer.recv_state, self.transfer.folder / "backup")
        self.completes()
        shutil.copyfile(self.transfer.out, self.transfer.folder / "bare").replace(self.transfer.out)
        self.refuses_the_next_sender_after_a_restore(backup)

    def refuses_the_next_sender_after_a_restore(self, backup):
        size = self.transfer.source.stat().st_size
        shutil.rmtree(self.transfer.recv_state)
        backup.rename(self.transfer.recv_state)
        with self.transfer.source.open("ab") as source:
            source.write(b"a later line")
        self.stay_apart(self.next_sender(), self.transfer)
        self.assertEqual(self.transfer.out.stat().st_size, size)

    def test_new_state_folder_for_the_same_source_resumes(self):
        self.interrupt_at(1_000_000)
        self.transfer.send_state = self.transfer.folder / "new-state"
        self.completes()

    def test_new_state_folder_for_a_source_that_lacks_one_byte_resumes(self):
        self.interrupt_at(SIZE - 1)
        self.transfer.send_state = self.transfer.folder / "new-state"
        self.completes("--timeout", "10s")

    def test_new_state_folder_resumes_into_an_output_that_was_whole_before_its_source_grew(self):
        self.completes()
        for folder in (self.transfer.send_state, self.transfer.recv_state):
            shutil.rmtree(folder)
        os.truncate(self.transfer.source, 2 * SIZE)
        self.forget_log()
        self.interrupt_at(SIZE + 1)
        self.transfer.send_state = self.transfer.folder / "new-state"
        self.completes("--timeout", "10s")

    def test_new_state_folder_for_the_same_output_resumes(self):
        self.interrupt_at(1_000_000)
        self.transfer.recv_state = self.transfer.folder / "new-state"
        self.completes_by_writing_from(0)
        self.refuses_the_next_receiver_at_its_path(finished=self.transfer)
