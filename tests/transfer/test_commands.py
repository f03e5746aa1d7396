"""keygen, send and recv, as a user runs them."""

import fcntl
import mmap
import os
import pty
import random
import shutil
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from harness import PROGRAM, Transfer, keygen, kill, outcome, wait_until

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

    def wait_for_ack(self, count):
        wait_until(lambda: self.transfer.highest("acked") >= count, f"{count} acknowledged bytes")

    def interrupt_at(self, count):
        """Kills both ends once exactly `count` more bytes are acknowledged."""
        goal = self.transfer.highest("acked") + count
        ends = [self.transfer.recv(), self.transfer.send("--burst", f"{count}B", "--every", "1000s")]
        self.wait_for_ack(goal)
        for end in ends:
            kill(end)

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
        arguments = ["--key", self.transfer.key, "--state", self.transfer.send_state, self.transfer.source]
        subprocess.run([PROGRAM, "send", "--to", to, *arguments], stdout=subprocess.PIPE, stderr=terminal, check=True)
        self.assertRegex(os.read(master, 65536).decode(), r"\[#+\] 100%  3MB of 3MB")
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


class Network(TransferTest):
    def test_silent_peer(self):
        self.fails(self.transfer.send("--timeout", "200ms"), "peer_silent: .*" + self.transfer.listen[0])
        self.fails(self.transfer.recv("--timeout", "200ms"), "peer_silent")

    def test_wrong_key_delivers_nothing_and_harms_nobody(self):
        receiver = self.transfer.recv()
        self.fails(self.transfer.send("--timeout", "500ms", key=keygen(self.transfer.folder / "other")), "peer_silent")
        self.assertEqual(self.transfer.events(), [])
        self.succeeds(self.transfer.send())
        self.succeeds(receiver)
        self.transfer.check_complete()

    def test_relay_that_loses_repeats_and_damages(self):
        draw = random.Random(1)

        def alter(packet, _):
            cut = draw.randrange(len(packet))
            damaged = packet[:cut] + bytes([packet[cut] ^ 4]) + packet[cut + 1 :]
            return draw.choice([[], [packet, packet], [damaged], [packet[:cut], packet]] + [[packet]] * 30)

        self.transfer.through_relay().alter = alter
        self.completes()

    def test_both_ends_come_back_on_new_ports(self):
        self.transfer.through_relay()
        receiver, sender = self.transfer.recv(), self.transfer.send(*SLOWLY)
        self.wait_for_ack(300_000)
        kill(receiver)
        self.transfer.move_receiver()
        receiver = self.transfer.recv()
        self.wait_for_ack(self.transfer.highest("acked") + 1)
        kill(sender)
        self.succeeds(self.transfer.send())
        self.succeeds(receiver)
        self.transfer.check_complete()

    def test_small_socket_buffer_gets_a_hint(self):
        receiver = self.transfer.recv(SMALL_BUFFERS="1")
        self.succeeds(self.transfer.send(*SLOWLY))
        self.assertRegex(self.succeeds(receiver), "warning: .* 213KB .*net.core.rmem_max=")

    def test_stall_is_shown(self):
        receiver, sender = self.transfer.recv(), self.transfer.send(*SLOWLY)
        self.wait_for_ack(1)
        receiver.send_signal(signal.SIGSTOP)
        self.assertRegex(sender.stderr.readline(), "stalled: " + self.transfer.listen[0])
        receiver.send_signal(signal.SIGCONT)
        self.succeeds(sender)
        self.succeeds(receiver)
        self.transfer.check_complete()

    def test_hung_disk_stalls_and_fails_both_ends_and_loses_nothing(self):
        flag = self.transfer.folder / "hang"
        receiver = self.transfer.recv("--timeout", "2s", HANG_FLAG=flag)
        sender = self.transfer.send("--timeout", "2s", *SLOWLY)
        self.wait_for_ack(1)
        flag.touch()
        self.fails(sender, "(?s)stalled: .*receiver's disk.*storage: .*receiver's disk")
        self.fails(receiver, "(?s)stalled: .*disk.*storage: .*disk")
        self.completes()


class Resuming(TransferTest):
    def test_with_another_burst_size(self):
        self.interrupt_at(1_000_001)
        self.completes("--burst", "70KB")

    def test_wiped_receiver_state(self):
        self.interrupt_at(1_000_000)
        shutil.rmtree(self.transfer.recv_state)
        self.completes()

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
        self.completes()

    def test_damaged_state_at_both_ends(self):
        self.interrupt_at(1_000_000)
        for file in [*self.transfer.recv_state.iterdir(), *self.transfer.send_state.iterdir()]:
            file.write_bytes(random.Random(1).randbytes(file.stat().st_size))
        self.completes()

    def test_rubbish_past_the_acknowledged_bytes(self):
        self.interrupt_at(1_000_000)
        with self.transfer.out.open("ab") as out:
            out.write(bytes(SIZE))
        self.completes()

    def test_rubbish_past_the_acknowledged_bytes_under_the_older_state_folder(self):
        self.interrupt_at(1_000_000)
        (self.transfer.recv_state / "output.claim").rename(self.transfer.recv_state / "output")
        with self.transfer.out.open("ab") as out:
            out.write(bytes(SIZE))
        self.completes()

    def test_replaced_bytes_are_kept(self):
        self.interrupt_at(1_000_000)
        with self.transfer.out.open("ab") as out:
            out.write(b"perhaps the user's")
        self.completes()
        kept = [file.read_bytes() for file in self.transfer.recv_state.glob("replaced-*")]
        self.assertEqual(kept, [b"perhaps the user's"])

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
        self.forget_log()
        self.completes()
        self.assertEqual(min(number for event, number in self.transfer.events() if event == "writing"), 1234)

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


class Batches(TransferTest):
    """Several transfers use one address in turn, each with its own files and state folders."""

    def next_transfer(self):
        other = Transfer(self.enterContext(tempfile.TemporaryDirectory()))
        self.addCleanup(other.close)
        other.key, other.listen = self.transfer.key, self.transfer.listen
        other.fill(SIZE)  # Equal contents do not make it the same transfer.
        return other

    def refuses_the_next_transfers_ends(self):
        other = self.next_transfer()
        for sending, receiving in ((self.transfer, other), (other, self.transfer)):
            receiver = receiving.recv("--timeout", "3s")
            self.fails(sending.send("--timeout", "3s"), "diverged: .*another transfer")
            self.fails(receiver, "diverged: .*another transfer")
        self.assertEqual((other.out.read_bytes(), other.events()), (b"", []))
        self.completes()
        self.transfer = other
        self.completes()

    def test_finished_transfer(self):
        self.completes()
        self.refuses_the_next_transfers_ends()

    def test_unfinished_transfer(self):
        self.interrupt_at(1_000_000)
        self.refuses_the_next_transfers_ends()

    def test_next_receiver_at_the_same_path(self):
        self.interrupt_at(1_000_000)
        self.refuses_the_next_receiver_at_its_path()

    def refuses_the_next_receiver_at_its_path(self):
        self.transfer.out.unlink()
        self.transfer.recv_state = self.transfer.folder / "next-state"
        receiver = self.transfer.recv("--timeout", "3s")
        self.fails(self.transfer.send("--timeout", "3s"), "diverged: .*another transfer")
        self.fails(receiver, "diverged: .*another transfer")
        self.assertEqual(self.transfer.out.read_bytes(), b"")

    def test_next_sender_of_an_equal_file_at_the_same_path(self):
        self.completes()
        first, self.transfer.send_state = self.transfer.send_state, self.transfer.folder / "next-state"
        receiver = self.transfer.recv("--timeout", "3s")
        self.fails(self.transfer.send("--timeout", "3s"), "diverged: .*another transfer")
        self.fails(receiver, "diverged: .*another transfer")
        shutil.rmtree(first)
        self.transfer.send_state = first
        self.completes()

    def test_next_sender_at_the_same_path_once_the_output_was_taken_away(self):
        self.completes()
        self.transfer.out.unlink()
        self.transfer.fill(SIZE, seed=2)
        self.transfer.send_state = self.transfer.folder / "next-state"
        for _ in range(2):  # The first attempt must not have made it forget its sender.
            receiver = self.transfer.recv("--timeout", "3s")
            self.fails(self.transfer.send("--timeout", "3s"), "diverged: .*another transfer")
            self.fails(receiver, "diverged: .*another transfer")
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
        shutil.rmtree(self.transfer.recv_state)
        backup.rename(self.transfer.recv_state)
        with self.transfer.source.open("ab") as source:
            source.write(b"a later line")
        self.transfer.send_state = self.transfer.folder / "next-state"
        receiver = self.transfer.recv("--timeout", "3s")
        self.fails(self.transfer.send("--timeout", "3s"), "diverged: .*another transfer")
        self.fails(receiver, "diverged: .*another transfer")
        self.assertEqual(self.transfer.out.stat().st_size, SIZE)

    def test_new_state_folder_for_the_same_source_resumes(self):
        self.interrupt_at(1_000_000)
        self.transfer.send_state = self.transfer.folder / "new-state"
        self.completes()

    def test_new_state_folder_for_the_same_output_resumes(self):
        self.interrupt_at(1_000_000)
        self.transfer.recv_state = self.transfer.folder / "new-state"
        self.completes()
        self.refuses_the_next_receiver_at_its_path()


class Closing(TransferTest):
    def test_finished_ends_need_no_peer(self):
        self.completes()
        self.assertRegex(self.succeeds(self.transfer.send("--timeout", "1s")), "no receiver was heard")
        self.assertRegex(self.succeeds(self.transfer.recv("--timeout", "1s")), "no sender was heard")
        self.completes()

    def test_finished_state_is_no_proof_for_another_receiver(self):
        self.completes()
        first = self.transfer.listen
        self.transfer.move_receiver()
        self.transfer.out.unlink()
        shutil.rmtree(self.transfer.recv_state)
        self.forget_log()
        self.fails(self.transfer.send("--timeout", "1500ms"), "peer_silent")
        self.assertEqual(self.transfer.events(), [])
        sender = self.transfer.send("--burst", "700KB")
        time.sleep(1.5)  # Longer than a finished sender listens.
        self.succeeds(self.transfer.recv())
        self.assertNotIn("heard", self.succeeds(sender))
        self.transfer.check_complete()
        for address in (self.transfer.listen, first):
            self.transfer.listen = address
            self.assertRegex(self.succeeds(self.transfer.send("--timeout", "1500ms")), "no receiver was heard")

    def test_finished_state_is_no_proof_once_the_receiver_has_lost_the_file(self):
        self.completes()
        self.transfer.out.unlink()
        self.forget_log()
        self.interrupt_at(1_000_000)
        self.fails(self.transfer.send("--timeout", "1500ms"), "peer_silent")
        self.completes()

    def test_finished_state_that_does_not_name_the_receiver_asks_it(self):
        self.completes()
        first = self.transfer.listen
        self.transfer.move_receiver()
        self.completes()
        self.transfer.listen = first
        (self.transfer.send_state / "finished.receivers").unlink()
        self.fails(self.transfer.send("--timeout", "1500ms"), "peer_silent")
        self.completes()
        self.succeeds(self.transfer.send("--timeout", "1500ms"))

    def test_earlier_releases_finished_state_counts_only_for_a_listed_receiver(self):
        self.transfer.source.write_bytes(bytes(index * 7 % 251 for index in range(3000)))
        self.transfer.send_state.mkdir()
        old = Path(__file__).parents[1] / "protocol/old-state/1d80f44-finished.sender"
        shutil.copy(old, self.transfer.send_state / f"{b'file'.hex()}.sender")
        listed = self.transfer.listen
        (self.transfer.send_state / "finished.receivers").write_text("{}:{}\n".format(*listed))
        self.transfer.move_receiver()
        self.fails(self.transfer.send("--timeout", "1s"), "peer_silent")
        self.assertEqual(self.transfer.events(), [])
        self.transfer.listen = listed
        self.assertRegex(self.succeeds(self.transfer.send("--timeout", "1s")), "no receiver was heard")

    def test_finished_state_is_no_proof_once_the_receiver_has_refused(self):
        self.completes()
        flip_byte(self.transfer.out, 5)
        self.receiver_refuses("diverged: .*out holds other data")
        self.fails(self.transfer.send("--timeout", "1500ms"), "peer_silent")

    def test_finished_receiver_learns_that_the_source_has_changed(self):
        self.completes()
        self.transfer.fill(SIZE, seed=2)
        sender = self.transfer.send()
        time.sleep(1.5)
        self.fails(self.transfer.recv(), "aborted: .*source is not the file")
        self.fails(sender, "diverged")

    def test_finished_state_is_no_proof_for_another_file(self):
        self.completes()
        self.transfer.fill(SIZE, seed=2)
        self.sender_refuses("diverged")
        self.transfer.fill(SIZE + 1)
        self.sender_refuses("diverged")

    def test_finished_state_is_no_proof_for_a_missing_output(self):
        self.completes()
        self.transfer.out.unlink()
        self.fails(self.transfer.recv("--timeout", "200ms"), "peer_silent")

    def test_finished_receiver_vouches_for_no_changed_output(self):
        self.transfer.fill(100_000_000)  # Checking it takes longer than a waiting sender's next try.
        self.completes()
        flip_byte(self.transfer.out, 5)
        shutil.rmtree(self.transfer.send_state)
        sender = self.transfer.send()
        self.fails(self.transfer.recv(), "diverged: .*out holds other data")
        self.fails(sender, "aborted: .*out holds other data")

    def test_cut_at_each_of_the_last_packets(self):
        """Each end either finishes or times out, and those that timed out finish when both are run again."""
        self.transfer.fill(10)
        relay = self.transfer.through_relay()
        for passed in range(100):
            budget = iter(range(passed))
            relay.alter = lambda packet, _, budget=budget: [] if next(budget, None) is None else [packet]
            ends = [self.transfer.recv("--timeout", "300ms"), self.transfer.send("--timeout", "300ms")]
            codes = [outcome(end)[0] for end in ends]
            self.assertIn(codes, ([1, 1], [0, 1], [0, 0]))
            relay.alter = lambda packet, _: [packet]
            if codes == [0, 0]:
                return self.transfer.check_complete()
            self.completes()
            shutil.rmtree(self.transfer.send_state)
            shutil.rmtree(self.transfer.recv_state)
            self.transfer.out.unlink()
            self.forget_log()
        self.fail("ten bytes took more than 100 packets")


if __name__ == "__main__":
    unittest.main()
