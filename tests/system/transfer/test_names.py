"""What a transfer's name may be, and what it keeps apart."""

import os
import shutil
import subprocess

from harness import OLD_STATE, PROGRAM, kill, outcome
from transfer_test import SIZE, TransferTest


class Names(TransferTest):
    def command(self, end, *more, **variables):
        """Starts an end with no name and no key on its command line."""
        transfer, at = self.transfer, "{}:{}".format(*self.transfer.listen)
        own = {
            "send": ["--to", at, "--state", transfer.send_state, transfer.source],
            "recv": ["--listen", at, "--state", transfer.recv_state, "--out", transfer.out],
        }
        environment = {name: value for name, value in os.environ.items() if not name.startswith(("TAKETURNS", "XDG"))}
        environment.update({"HOME": transfer.folder, **variables})
        pipes = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE, "text": True}
        process = subprocess.Popen([PROGRAM, end, *own[end], *more], env=environment, **pipes)
        self.addCleanup(kill, process)
        return process

    def test_bad_names_are_refused_before_anything_is_created(self):
        cases = {(): "--name is required", ("--name", ""): "1 to 4096 bytes", ("--name", "x" * 4097): "has 4097"}
        cases["--name", "model\r"] = r'"model\r" holds a control character'
        for end in ("send", "recv"):
            for words, cause in cases.items():
                process = self.command(end, *words, TAKETURNS_TRANSFER="")
                self.assertIn(cause, process.communicate()[1])
                self.assertNotEqual(process.returncode, 0)
        self.assertEqual({path.name for path in self.transfer.folder.iterdir()}, {"key", "log", "source"})

    def test_the_option_wins_over_the_environment_and_the_users_key_is_the_default(self):
        receiver = self.command("recv", TAKETURNS_TRANSFER="one")
        self.succeeds(self.command("send", "--name", "one", TAKETURNS_TRANSFER="two"))
        self.succeeds(receiver)
        self.assertEqual(self.transfer.out.read_bytes(), self.transfer.source.read_bytes())

    def test_ends_with_other_homes_say_which_key_to_copy(self):
        (home := self.transfer.folder / "other").mkdir()
        options = ("--name", "one", "--timeout", "1s")
        receiver = self.command("recv", *options)
        self.fails(self.command("send", *options, HOME=home), f"peer_silent: .*{home}/.config/taketurns/key")
        self.fails(receiver, f"peer_silent: .*{self.transfer.folder}/.config/taketurns/key")

    def test_odd_names_share_the_state_folders_and_nothing_in_them(self):
        names = ["file", "File", "file ", "introduction", "..", "../up", "/", "-x", '{}%s"\\', "模型", "\udcff"]
        names += ["x" * 48, "x" * 49, "x" * 4096, "y" + "x" * 4095]
        for self.transfer.name in names:
            self.transfer.fill(1000, seed=names.index(self.transfer.name))
            self.completes()
            self.transfer.out.unlink()
            self.forget_log()
        for self.transfer.name in names:
            self.transfer.fill(1000, seed=names.index(self.transfer.name))
            self.fails_alone(self.transfer.send, "300ms")

    def test_long_names_that_differ_only_at_their_start_stay_apart(self):
        self.transfer.name = "a" + "x" * 300
        receiver = self.transfer.recv("--timeout", "2s")
        self.transfer.name = "b" + "x" * 300
        self.fails(self.transfer.send("--timeout", "2s"), r'diverged: .*"bx+".*another transfer.*"\.\.\.x+"')
        self.fails(receiver, r'diverged: .*"ax+".*another transfer.*"\.\.\.x+"')

    def test_the_stream_of_a_long_name_never_changes(self):
        self.transfer.name = "x" * 49
        self.fails(self.transfer.send("--timeout", "300ms"), '"file#7254751766d66eebb401fee7936ca67acc952ab9f0694137"')

    def test_a_finished_state_says_nothing_of_another_name(self):
        self.completes()
        self.forget_log()
        self.transfer.name = "next"
        self.fails(self.transfer.send("--timeout", "1s"), "peer_silent")
        self.fails(self.transfer.recv("--timeout", "1s"), "peer_silent")
        self.assertEqual(self.transfer.highest("acked"), 0)

    def test_an_unfinished_output_is_not_garbage_to_another_name(self):
        self.interrupt_at(1_000_000)
        first, self.transfer.name = self.transfer.name, "next"
        os.truncate(self.transfer.source, 500_000)
        os.truncate(self.transfer.source, SIZE)
        self.transfer.note_lost_cursor()
        self.receiver_refuses("diverged: .*out holds other data")
        self.transfer.name = first
        self.transfer.fill(SIZE)
        self.completes()

    def test_an_unnamed_state_takes_the_first_name_only(self):
        self.transfer.out.write_bytes(bytes(index * 7 % 251 for index in range(3000)))
        self.transfer.recv_state.mkdir()
        shutil.copy(OLD_STATE / "4e64cbff-finished.receiver", self.transfer.recv_state / f"{b'file'.hex()}.receiver")
        for self.transfer.name in ("first", "file", "first"):
            code, errors = outcome(self.transfer.recv("--timeout", "1s"))
            self.assertEqual((code, "peer_silent" in errors), (1, True))
            self.assertEqual("earlier run had finished" in errors, self.transfer.name == "first")
