"""Transfers by `send` and `recv`."""

import hashlib
import itertools
import os
import shutil
import subprocess
import threading
import time

from loads.cluster import (
    TAKETURNS,
    Node,
    address,
    after,
    dice,
    folder,
    hosts,
    is_round_over,
    nodes,
    pair,
    plan,
    record,
    rounds,
    set_round,
)
from loads.options import args

ROLES = ("send", "recv")
reruns_due, last_rerun, ways_to_rerun = set(), {}, itertools.cycle(["wiped", "changed", "plain"])


class TransferEnd(Node):
    """One end of `taketurns send` and `recv`, which is run again until it exits 0."""

    def __init__(self, transfer, role):
        super().__init__(f"{role}-{transfer}", plan["transfers"][transfer][role], None)
        self.transfer, self.role, self.done_in = transfer, role, None

    def files(self):
        return [folder / "files" / f"{self.transfer}.{suffix}" for suffix in ("source", "output")]

    def look(self):
        """Records how many bytes at the start of the output equal the source's."""
        began = time.monotonic()
        source, output = (path.read_bytes() if path.exists() else b"" for path in self.files())
        good = len(output) if source.startswith(output) else len(os.path.commonprefix([source, output]))
        record("output", transfer=self.transfer, round=rounds[self.transfer], good=good, size=len(output), began=began)

    def start(self):
        spec, number = plan["transfers"][self.transfer], rounds[self.transfer]
        source, output = self.files()
        own = (
            ["--listen", f"0.0.0.0:{spec['port']}", "--out", output]
            if self.role == "recv"
            else ["--to", address(spec["recv"], spec["port"]), "--burst", "1MB", "--every", "100ms", source]
        )
        record("start", node=self.name, host=self.host)
        self.process = hosts[self.host].start(
            [
                TAKETURNS,
                self.role,
                "--name",
                f"{self.transfer}.{number}",
                "--key",
                folder / "key",
                "--state",
                self.disk / "state",
                "--timeout",
                f"{args.stream_timeout}s",
                *own,
            ],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            env=self.env,
        )

        def read(process):
            for line in process.stdout:
                record("line", node=self.name, transfer=self.transfer, round=number, text=line.strip())

        threading.Thread(target=read, args=(self.process,), daemon=True).start()

    def tend(self):
        if self.process and self.process.poll() is not None:
            number = rounds[self.transfer]
            record("ended", node=self.name, transfer=self.transfer, round=number, status=self.process.returncode)
            self.look()
            if self.process.returncode == 0:
                self.done_in = number
                (folder / "done" / f"{self.transfer}.{number}.{self.role}").touch()
            self.process = None
        if not self.process and self.done_in != rounds[self.transfer]:
            self.start()


def rerun(name):
    """Runs a finished transfer again: as it is, toward a wiped receiver, or with a new source. One end is late."""
    sender, receiver = ends = [nodes[f"{role}-{name}"] for role in ("send", "recv")]
    source, output = sender.files()
    how, last_rerun[name] = next(ways_to_rerun), rounds[name]
    record("rerun", transfer=name, round=rounds[name], how=how)
    if how == "wiped":
        shutil.rmtree(receiver.disk)
        output.unlink()
    if how == "changed":
        source.write_bytes(dice.randbytes(source.stat().st_size + 8))

    def follow(end):
        if (status := end.process.poll()) is None:
            return after(0.02, lambda: follow(end))
        same = output.exists() and output.read_bytes() == source.read_bytes()
        record("rerun-ended", node=end.name, transfer=name, round=rounds[name], how=how, status=status, same=same)
        end.process, end.busy = None, False

    def start(end):
        end.start()
        follow(end)

    sender.busy = receiver.busy = True
    first, second = reversed(ends) if how == "changed" else ends
    start(first)
    after(0 if how == "plain" else args.stream_timeout * dice.choice([0.1, 0.7, 0.7]), lambda: start(second))


def next_file(name, number):
    for role in ("send", "recv"):
        end = nodes[f"{role}-{name}"]
        end.kill()
        shutil.rmtree(end.disk, ignore_errors=True)
        shutil.rmtree(folder / "backups" / end.name, ignore_errors=True)
    source, output = end.files()
    output.unlink(missing_ok=True)
    source.write_bytes(
        data := dice.randbytes(dice.choice([0, 1, dice.randrange(1 << 20)] + [dice.randrange(40 << 20)] * 6))
    )
    record("file", transfer=name, round=number, size=len(data), sha256=hashlib.sha256(data).hexdigest())


def add():
    for index in range(args.transfers):
        plan["transfers"][f"f{index}"] = dict(zip(("send", "recv"), pair(), strict=False), port=9000 + index)
    for name in plan["transfers"]:
        nodes.update({f"{role}-{name}": TransferEnd(name, role) for role in ROLES})
        set_round(name, 0)
        next_file(name, 0)


def advance(done):
    for name in plan["transfers"]:
        ends = [nodes[f"{role}-{name}"] for role in ROLES]
        if not is_round_over(name, ROLES, done, args.stream_timeout + 2) or any(end.busy for end in ends):
            continue
        have_finished = is_round_over(name, ROLES, done) and not any(end.process for end in ends)
        if have_finished and name in reruns_due and last_rerun.get(name) != rounds[name]:
            reruns_due.remove(name)
            rerun(name)
        else:
            next_file(name, rounds[name] + 1)
            set_round(name, rounds[name] + 1)
