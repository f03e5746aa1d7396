"""The manual's loops over several files, with one address and one state folder at each end."""

import os
import random
import shutil
import time

from harness import kill, outcome
from transfer_test import TransferTest, flip_byte


class Loops(TransferTest):
    def at(self, name):
        transfer = self.transfer
        transfer.name, transfer.source, transfer.out = name, transfer.folder / name, transfer.folder / f"{name}.copy"
        if not transfer.source.exists():
            transfer.fill(0 if name == "empty" else 100_000, seed=name)
        return transfer

    def deliver(self, *names):
        for name in names:
            self.at(name)
            self.forget_log()
            self.completes()

    def catches_up(self, waiting, behind, before=lambda: None):
        self.deliver("a", "empty")
        before()
        peer = getattr(self.at("last"), waiting)()
        for name in ("a", "empty", "last"):
            self.succeeds(getattr(self.at(name), behind)())
        self.succeeds(peer)
        self.assertEqual(self.transfer.out.read_bytes(), self.transfer.source.read_bytes())

    def test_sending_loop_runs_again(self):
        self.catches_up("recv", "send")

    def test_receiving_loop_runs_again(self):
        self.catches_up("send", "recv")

    def test_sending_loop_runs_again_without_its_state(self):
        self.catches_up("recv", "send", lambda: shutil.rmtree(self.transfer.send_state))

    def test_receiving_loop_runs_again_without_its_state(self):
        self.catches_up("send", "recv", lambda: shutil.rmtree(self.transfer.recv_state))

    def test_receiver_reads_its_file_for_each_answer(self):
        self.deliver("a")
        self.at("last").recv("--timeout", "100s")
        self.succeeds(self.at("a").send())
        for spoil in (lambda path: flip_byte(path, 5), os.remove):
            spoil(self.transfer.out)
            self.forget_log()
            self.fails(self.transfer.send("--timeout", "3s"), "diverged: .*missing or has changed")
            self.assertEqual(self.transfer.highest("acked"), 0)

    def test_sender_reads_its_file_for_each_answer(self):
        self.deliver("a")
        self.at("last").send("--timeout", "100s")
        self.succeeds(self.at("a").recv())
        flip_byte(self.transfer.source, 5)
        self.fails(self.transfer.recv("--timeout", "3s"), "diverged: .*missing or has changed")

    def test_an_answer_counts_only_for_an_equal_source(self):
        self.deliver("a")
        self.at("last").recv()
        shutil.rmtree(self.transfer.send_state)
        flip_byte(self.at("a").source, 5)
        self.fails(self.transfer.send(), "diverged: .*is not the file")

    def test_an_answer_counts_only_for_an_equal_output(self):
        self.deliver("a")
        self.at("last").send()
        shutil.rmtree(self.transfer.recv_state)
        flip_byte(self.at("a").out, 5)
        self.fails(self.transfer.recv(), "diverged: .*holds other data")
        self.transfer.out.unlink()
        self.fails(self.transfer.recv("--timeout", "3s"), "diverged: .*another transfer")

    def test_the_loop_that_is_ahead_waits_for_the_other(self):
        self.deliver("a", "b", "c")
        for waiting, behind in (("recv", "send"), ("send", "recv")):
            peer = getattr(self.at("c"), waiting)()
            for name in "abc":
                self.succeeds(getattr(self.at(name), behind)())
            self.succeeds(peer)

    def test_answers_keep_the_waiting_end_from_timing_out(self):
        self.deliver("a")
        for waiting, behind in (("recv", "send"), ("send", "recv")):
            peer = getattr(self.at(waiting), waiting)("--timeout", "6s")
            until = time.monotonic() + 8
            while time.monotonic() < until:
                self.succeeds(getattr(self.at("a"), behind)())
            self.succeeds(getattr(self.at(waiting), behind)())
            self.succeeds(peer)

    def test_a_loop_that_keeps_failing_lets_the_waiting_end_time_out(self):
        self.deliver("a", "b")
        for waiting, behind, file in (("recv", "send", self.transfer.source), ("send", "recv", self.transfer.out)):
            flip_byte(file, 5)
            peer = getattr(self.at(waiting), waiting)("--timeout", "6s")
            deadline = time.monotonic() + 60
            while peer.poll() is None:
                self.assertLess(time.monotonic(), deadline, f"{waiting} still waits")
                outcome(getattr(self.at("a"), behind)("--timeout", "2s"))
                self.assertEqual(outcome(getattr(self.at("b"), behind)("--timeout", "2s"))[0], 1)
            self.fails(peer, "diverged|peer_silent")
            flip_byte(file, 5)

    def test_an_answer_leaves_an_unfinished_output_able_to_resume(self):
        self.deliver("a")
        self.transfer.out.unlink()
        self.forget_log()
        self.interrupt_at(70_000)
        os.truncate(self.transfer.out, 100_000)  # A power cut has kept the size, and lost the bytes.
        sender = self.at("last").send()
        self.fails(self.at("a").recv(), "diverged: .*is unfinished.*run both ends again")
        kill(sender)
        self.completes()

    def test_damaged_receipts_cost_only_the_answer(self):
        self.deliver("a")
        for receipt in self.transfer.recv_state.glob("*.received"):
            flip_byte(receipt, 4)
        receiver = self.at("last").recv()
        self.fails(self.at("a").send("--timeout", "3s"), "diverged: .*run both ends again")
        kill(receiver)
        self.catches_up("recv", "send")

    def test_loops_that_are_killed_at_random_finish(self):
        names, draw = [f"file-{number}" for number in range(8)], random.Random()
        left, running, kills = {}, {}, 0

        def start(end, remaining):
            left[end] = remaining[1:]
            running[end] = getattr(self.at(remaining[0]), end)()

        for end in ("send", "recv"):
            start(end, names)
        while running:
            time.sleep(0.005)
            end = draw.choice(list(running))
            if running[end].poll() is not None:
                self.succeeds(running.pop(end))
                if left[end]:
                    start(end, left[end])
            # Once both are at the last file, the other loop may end, and can then answer no more.
            elif any(left.values()) and kills < 12 and draw.random() < 0.02:
                kill(running[end])
                kills += 1
                start(end, names)
        for name in names:
            self.assertEqual(self.at(name).out.read_bytes(), self.transfer.source.read_bytes())
