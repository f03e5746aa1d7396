"""The end of a transfer, and ends that are run again after it."""

import shutil
import time

from harness import OLD_STATE, outcome
from transfer_test import SIZE, TransferTest, flip_byte


class Closing(TransferTest):
    def test_finished_ends_need_their_peer(self):
        self.completes()
        self.fails_alone(self.transfer.send)
        self.fails_alone(self.transfer.recv)
        self.completes()

    def test_finished_ends_of_an_empty_file_need_their_peer(self):
        self.transfer.fill(0)
        self.test_finished_ends_need_their_peer()

    def test_finished_state_is_no_proof_for_another_receiver(self):
        self.completes()
        self.transfer.move_receiver()
        self.transfer.out.unlink()
        shutil.rmtree(self.transfer.recv_state)
        self.forget_log()
        self.fails(self.transfer.send("--timeout", "1500ms"), "peer_silent")
        self.assertEqual(self.transfer.events(), [])
        sender = self.transfer.send("--burst", "700KB")
        self.succeeds(self.transfer.recv())
        self.succeeds(sender)
        self.transfer.check_complete()

    def test_finished_state_is_no_proof_once_the_receiver_has_lost_the_file(self):
        self.completes()
        self.transfer.out.unlink()
        self.forget_log()
        self.interrupt_at(1_000_000)
        self.fails(self.transfer.send("--timeout", "1500ms"), "peer_silent")
        self.completes()

    def test_earlier_releases_list_of_receivers_is_no_proof(self):
        self.transfer.source.write_bytes(bytes(index * 7 % 251 for index in range(3000)))
        self.transfer.send_state.mkdir()
        old = OLD_STATE / "4e64cbff-finished.sender"
        shutil.copy(old, self.transfer.send_state / f"{b'file'.hex()}.sender")
        (self.transfer.send_state / "finished.receivers").write_text("{}:{}\n".format(*self.transfer.listen))
        self.fails_alone(self.transfer.send)

    def finish_under(self, release):
        """Returns the file that was delivered, and another with the same CRC-64."""
        transfer = self.transfer
        for folder, role in ((transfer.send_state, "sender"), (transfer.recv_state, "receiver")):
            shutil.rmtree(folder, ignore_errors=True)
            folder.mkdir()
            shutil.copy(OLD_STATE / f"{release}-finished.{role}", folder / f"{b'file'.hex()}.{role}")
        (transfer.send_state / "finished.receivers").write_text("{}:{}\n".format(*transfer.listen))
        data = bytes(index * 7 % 251 for index in range(3000))
        polynomial = (0xC96C5795D7870F42 << 1 | 1).to_bytes(len(data), "little")
        return data, bytes(a ^ b for a, b in zip(data, polynomial, strict=True))

    def test_a_crc_is_no_proof_for_a_finished_end(self):
        transfer = self.transfer
        for release in ("20deb52", "1d80f44"):
            for end, file in ((transfer.send, transfer.source), (transfer.recv, transfer.out)):
                data, twin = self.finish_under(release)
                transfer.source.write_bytes(data)
                transfer.out.write_bytes(data)
                file.write_bytes(twin)
                for _ in range(2):
                    self.fails(end("--timeout", "1s"), "peer_silent")
                for process in [transfer.recv(), transfer.send()]:
                    self.fails(process, "diverged|aborted")

    def test_ends_that_finished_with_a_crc_confirm_each_other(self):
        transfer = self.transfer
        for release in ("20deb52", "1d80f44"):
            data, _ = self.finish_under(release)
            transfer.source.write_bytes(data)
            transfer.out.write_bytes(data)
            for process in [transfer.recv(), transfer.send()]:
                self.succeeds(process)
            self.fails_alone(transfer.send)
            self.fails_alone(transfer.recv)
            self.assertEqual(transfer.out.read_bytes(), data)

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

    def run_with_a_cut(self, passed):
        """Returns the exit codes of recv and send, if the link is cut after that many packets."""
        relay, budget = self.transfer.relay, iter(range(passed))
        relay.alter = lambda packet, _: [] if next(budget, None) is None else [packet]
        ends = [self.transfer.recv("--timeout", "300ms"), self.transfer.send("--timeout", "300ms")]
        codes = [outcome(end)[0] for end in ends]
        relay.alter = lambda packet, _: [packet]
        if 0 in codes:
            self.assertEqual(self.transfer.out.read_bytes(), self.transfer.source.read_bytes(), (passed, codes))
        return codes

    def test_cut_at_each_of_the_last_packets(self):
        """Each end either finishes or times out, and those that timed out finish when both are run again."""
        self.transfer.fill(10)
        self.transfer.through_relay()
        for passed in range(100):
            codes = self.run_with_a_cut(passed)
            self.assertIn(codes, ([1, 1], [0, 1], [0, 0]))
            if codes == [0, 0]:
                return self.transfer.check_complete()
            self.completes()
            shutil.rmtree(self.transfer.send_state)
            shutil.rmtree(self.transfer.recv_state)
            self.transfer.out.unlink()
            self.forget_log()
        self.fail("ten bytes took more than 100 packets")

    def test_no_cut_lets_a_finished_end_succeed_with_another_version(self):
        self.transfer.fill(10)
        self.transfer.through_relay()
        self.completes()
        self.transfer.fill(10, seed=2)
        for passed in range(20):
            shutil.rmtree(self.transfer.send_state)  # So the sender attaches before it knows of the change.
            self.assertEqual(self.run_with_a_cut(passed), [1, 1])
