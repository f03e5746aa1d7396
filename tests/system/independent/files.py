"""`send` and `recv` in a storm. Every acknowledged byte is compared with the source as soon as it is announced."""

import filecmp
import os
import re
import shutil
import time
from pathlib import Path

from network import Network
from relay import Relay
from rig import Child, Rig, free_address, freeze, kill, replace_folder, thaw, wait_for, whole_lines

SIZE = 700_000_001
BOOT_IN_CLAIM = 72
RESTARTS = ["wipe", "rollback", "damage", "rubbish", "move"]
UPSETS = ["freeze", "cut", "nat", "harm", "twin", "heir"]


class Transfer:
    def __init__(self, rig: Rig, source: Path, relay: Relay | Network, direct: bool) -> None:
        self.rig, self.source, self.relay, self.direct = rig, source, relay, direct
        self.folder = rig.folder / "transfer"
        replace_folder(self.folder, None)
        self.folder.mkdir()
        self.out = self.folder / "out"
        self.state = {end: self.folder / end for end in ("send", "recv")}
        self.logs: dict[Child, Path] = {}
        self.acked = 0
        self.last = "nothing"
        self.rubbish_at: list[int] = []
        self.receiver_forgot = False
        self.ends = {end: self.start(end) for end in self.state}

    def start(self, end: str, listen: str | None = None) -> Child:
        draw = self.rig.random
        command: list[object] = [self.rig.any_version(), end, "--key", self.rig.key, "--state", self.state[end]]
        if end == "send":
            burst, every = draw.choice([("64MB", "400ms"), ("16MB", "100ms"), ("333333B", "3ms")])
            to = self.relay.targets[0] if self.direct else self.relay.address
            command += ["--to", to, "--burst", burst, "--every", every, self.source]
        else:
            command += ["--listen", listen or self.relay.targets[0], "--out", self.out]
        log = self.folder / f"{len(self.logs)}-{end}.log"
        child = self.rig.start(
            [*self.relay.entry(int(end == "recv")), *command, "--timeout", "6s"], log, TAKETURNS_TRANSFER="file"
        )
        self.logs[child] = log
        return child

    def error(self, child: Child) -> str:
        return "".join(whole_lines(self.logs[child].with_suffix(".err"))[-1:])

    def compare(self) -> int:
        counts = [int(line.removeprefix("acked ")) for line in whole_lines(self.logs[self.ends["send"]])]
        self.rig.expect(counts == sorted(set(counts)), "the acknowledged count did not grow")
        if counts and counts[-1] > self.acked:
            with self.source.open("rb") as source, self.out.open("rb") as out:
                new = [os.pread(file.fileno(), counts[-1] - self.acked, self.acked) for file in (source, out)]
            self.rig.expect(new[0] == new[1], f"bytes {self.acked} to {counts[-1]} are acknowledged but wrong")
            self.rig.counts["bytes compared"] += counts[-1] - self.acked
            self.acked = counts[-1]
        return self.acked

    def revive(self) -> bool:
        """Restarts ends that failed for a documented cause. Returns whether both have finished."""
        for end, child in self.ends.items():
            if child.poll() == 0:
                self.compare()
                self.rig.expect(self.out.stat().st_size == SIZE, f"{end} exited 0 with a short output")
            elif child.returncode is not None:
                self.compare()
                error = self.error(child)
                if self.clear_refused_rubbish(error):
                    return False
                self.rig.expect(bool(re.search("fenced|peer_silent", error)), f"after {self.last}, {end}: {error}")
                self.rig.counts[f"exits with {error.split(':')[1:2]}"] += 1
                self.ends[end] = self.start(end)
        return all(child.returncode == 0 for child in self.ends.values())

    def clear_refused_rubbish(self, error: str) -> bool:
        """A receiver that lost its state cannot tell its own rubbish from another's file, and must leave it alone."""
        named = re.search(r"byte (\d+) differs", error)
        if not (named and self.receiver_forgot and int(named[1]) in self.rubbish_at):
            return False
        for child in self.ends.values():
            kill(child)
        os.truncate(self.out, int(named[1]))
        self.ends = {end: self.start(end) for end in self.ends}
        self.rig.counts["rubbish refused"] += 1
        return True

    def has_written(self) -> bool:
        """Until then no crash could leave rubbish, so whatever is in the output is someone else's."""
        return self.out.exists() and self.out.stat().st_size > 0

    def restart(self, end: str, how: str) -> None:
        kill(self.ends[end])
        self.compare()
        self.receiver_forgot |= end == "recv" and how in ("wipe", "rollback", "damage")
        state, old = self.state[end], self.folder / f"old-{end}"
        if how == "kill" and self.rig.random.random() < 0.5:
            replace_folder(old, state)
        elif how in ("wipe", "rollback"):
            replace_folder(state, old if how == "rollback" else None)
        elif how == "damage":
            for path in state.glob("*"):
                if data := bytearray(path.read_bytes()):
                    for _ in range(self.rig.random.choice([1, 200])):
                        data[self.rig.random.randrange(len(data))] ^= 0x55
                    path.write_bytes(data)
        elif how == "rubbish" and end == "recv" and self.has_written() and self.acked < SIZE // 2:
            for claim in state.glob("*.claim"):  # It ends with the name of the boot, which a power cut changes.
                claim.write_bytes(claim.read_bytes()[:BOOT_IN_CLAIM])
            self.rubbish_at.append(self.out.stat().st_size)
            with self.out.open("ab") as out, self.source.open("rb") as source:
                out.write(bytes(byte ^ 0xFF for byte in os.pread(source.fileno(), 70_001, self.rubbish_at[-1])))
        elif how == "move" and end == "recv" and not self.direct:
            self.relay.move()
            self.relay.apply()
        self.ends[end] = self.start(end)

    def share_state(self, end: str) -> None:
        before = self.compare()
        if not wait_for(lambda: self.compare() > before, 1):
            return
        freeze(self.ends[end])
        if self.ends[end].poll() is None and self.compare() < SIZE:
            second = self.start(end, free_address())
            wait_for(lambda: second.poll() is not None, 10)
            self.rig.expect("storage" in self.error(second), f"a second {end} on one folder: {self.error(second)}")
            kill(second)
        thaw(self.ends[end])

    def succeed(self, end: str) -> None:
        """Wakes a frozen end after its successor, on a copy of its disk, has moved data."""
        before = self.compare()
        if (
            self.direct
            or isinstance(self.relay, Network)
            or before > SIZE // 2
            or not wait_for(lambda: self.compare() > before, 1)
        ):
            return
        old = self.ends[end]
        freeze(old)
        self.compare()
        self.receiver_forgot |= end == "recv"  # Its state does not describe the copy.
        copy = self.folder / f"{end}{len(self.logs)}"
        replace_folder(copy, self.state[end])
        self.state[end] = copy
        if end == "recv":
            self.out = Path(shutil.copy(self.out, copy.with_suffix(".out")))
            self.relay.targets = [free_address(), self.relay.targets[0]]
            self.relay.apply()
        self.ends[end] = self.start(end)
        beyond = self.out.stat().st_size + (110 << 20 if end == "send" else 0)
        if wait_for(lambda: self.compare() > beyond, 3 + 3.25):  # The successor first waits out the lease.
            thaw(old)
            wait_for(lambda: old.poll() is not None, 12)
            fenced = old.returncode == 1 and re.search("fenced|peer_silent", self.error(old))
            self.rig.expect(bool(fenced), f"an old {end} woke and gave {old.returncode}: {self.error(old)}")
            self.rig.counts["old incarnations woken"] += 1
        kill(old)

    def strike(self) -> None:
        draw = self.rig.random
        end = draw.choice(["send", "recv"])
        how = draw.choice(["kill"] * 3 + RESTARTS + UPSETS)
        self.last = f"{how} of {end}"
        self.rig.counts[how] += 1
        if how == "freeze":
            freeze(self.ends[end])
            time.sleep(draw.uniform(0.02, 1.1))
            thaw(self.ends[end])
        elif how == "twin":
            self.share_state(end)
        elif how == "heir":
            self.succeed(end)
        elif how in ("cut", "nat", "harm"):
            self.relay.harm = draw.choice([0, 0.002, 0.02])
            self.relay.cut = draw.choice(["both", "out", "back"]) if how == "cut" else "none"
            self.relay.apply(new_ports=how == "nat")
            time.sleep(draw.uniform(0, 0.9) if how == "cut" else 0)
            self.relay.cut = "none"
            self.relay.apply()
        else:
            self.restart(end, how)

    def play(self) -> None:
        rig = self.rig
        while rig.running() and self.compare() < SIZE:
            time.sleep(rig.random.uniform(0, 0.35))
            self.revive()
            if all(child.poll() is None for child in self.ends.values()):
                self.strike()
        self.relay.harm = 0
        self.relay.apply()
        # One end may lose its state just as the other exits, so both are run again.
        for end in self.ends:
            self.restart(end, "kill")
        if rig.faults or not rig.expect(wait_for(self.revive, 40), f"no end, at {self.acked} bytes"):
            return
        rig.expect(filecmp.cmp(self.source, self.out, shallow=False), "the output differs from the source")
        rig.counts["transfers"] += 1


def check(rig: Rig, routed: bool = False) -> None:
    source = rig.folder / "source"
    with source.open("wb") as file:
        for start in range(0, SIZE, 1 << 24):
            file.write(rig.random.randbytes(min(1 << 24, SIZE - start)))
    while rig.running():
        with Network(rig) if routed else Relay(free_address(), rig.seed, harm=0.002) as relay:
            transfer = Transfer(rig, source, relay, direct=rig.counts["transfers"] % 3 == 2)
            transfer.play()
            if not rig.faults and rig.counts["transfers"] == 1:
                written = transfer.out.stat().st_mtime_ns
                for end in transfer.ends:
                    replace_folder(transfer.state[end], None)
                    transfer.ends[end] = transfer.start(end)
                rig.expect(wait_for(transfer.revive, 40), "no end after both states were lost")
                rig.expect(filecmp.cmp(source, transfer.out, shallow=False), "writing the output again changed it")
                rig.expect(transfer.out.stat().st_mtime_ns == written, "writing the output again moved its time")
