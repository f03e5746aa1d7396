"""Disks that hang: an ext4 image of the check's own, frozen with fsfreeze."""

import contextlib
import filecmp
import itertools
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from relay import Relay
from rig import Child, Rig, events, free_address, wait_for, whole_lines
from streams import ENDS, Pair

TIMEOUT = 4


@contextlib.contextmanager
def own_disk(rig: Rig) -> Iterator[Path]:
    folder, image = rig.folder / "disk", rig.folder / "disk.img"
    folder.mkdir(exist_ok=True)
    subprocess.run(["mkfs.ext4", "-qF", image, "256M"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", image, folder], check=True)
    try:
        yield folder
    finally:
        rig.close()
        subprocess.run(["umount", folder], check=True)
        image.unlink()


@contextlib.contextmanager
def hung(disk: Path) -> Iterator[float]:
    assert disk.is_mount()  # Or else this would freeze the machine's own disk.
    subprocess.run(["fsfreeze", "--freeze", disk], check=True)
    try:
        yield time.monotonic()
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", disk], check=True)


def hang_streams(rig: Rig, pair: Pair, disk: Path, lasting: bool) -> None:
    rig.expect(pair.moves(20), "no data")
    time.sleep(rig.random.uniform(0.5, 1))
    with hung(disk) as struck:
        received = [len(events(pair.ledger(stream), "got")) for stream in range(pair.streams)]
        if lasting:
            rig.expect(wait_for(lambda: all(map(pair.settled, ENDS)), TIMEOUT + 10), "a hung disk went unseen")
        else:
            time.sleep(TIMEOUT / 2)
        for ack in pair.log("send", "queued"):
            rig.expect(ack["acked"] <= received[ack["stream"]], f"acknowledged though a disk hung: {ack}")
        for end in ENDS:
            stalls = [e for e in pair.log(end, "state") if e["state"] == "stalled" and e["at"] > struck - 1]
            rig.expect(bool(stalls), f"{end} showed no stall")
    for failure in pair.log("send", "failed") + pair.log("recv", "failed"):
        rig.expect(lasting and failure["error"] == "StorageError", f"a hung disk gave {failure}")
        rig.measure(f"failure, with a timeout of {TIMEOUT} s", failure["at"] - struck, TIMEOUT + 2)
    rig.counts["lasting hangs" if lasting else "short hangs"] += 1


def check_streams(rig: Rig) -> None:
    """Nothing is acknowledged meanwhile. A short hang stalls both ends, a lasting one fails them, and they resume."""
    for victim in itertools.cycle(ENDS):
        if not rig.running():
            return
        with own_disk(rig) as disk, Relay(free_address(), rig.seed, harm=0.002) as relay:
            plan = {f"{victim}_state": disk / "state", "timeout": TIMEOUT, "pause": 0.005}
            pair = Pair(rig, relay, "cursor", 4, 100_000, **plan)
            hang_streams(rig, pair, disk, lasting=False)
            hang_streams(rig, pair, disk, lasting=True)
            pair.finish()
            pair.judge(complete=True)


def hang_transfer(rig: Rig, source: Path, disk: Path, victim: str) -> None:
    folder = rig.folder / str(rig.counts["transfers"])
    folder.mkdir()
    places = {name: (disk if name == victim else folder) / name for name in (*ENDS, "out")}
    address = free_address()
    options: dict[str, list[object]] = {
        "send": ["--to", address, "--burst", "2MB", "--every", "100ms", source],
        "recv": ["--listen", address, "--out", places["out"]],
    }

    def start(end: str) -> Child:
        common = ["--name", "file", "--key", rig.key, "--state", places[end], "--timeout", f"{TIMEOUT}s"]
        return rig.start([rig.program, end, *common, *options[end]], folder / f"{end}.log")

    def errors() -> list[str]:
        return ["".join(whole_lines(folder / f"{end}.err")[-1:]) for end in ENDS]

    ends = list(map(start, ENDS))
    rig.expect(wait_for(lambda: whole_lines(folder / "send.log"), 20), "no start")
    with hung(disk):
        written = places["out"].stat().st_size
        wait_for(lambda: all("taketurns: storage" in error for error in errors()), TIMEOUT + 10)
        rig.expect(all("taketurns: storage" in error for error in errors()), f"a hang of {victim} gave {errors()}")
        acked = int(whole_lines(folder / "send.log")[-1].removeprefix("acked "))
        rig.expect(acked <= written, f"{acked} bytes were acknowledged, but {victim} hung at {written}")
    rig.expect(wait_for(lambda: all(end.poll() == 1 for end in ends), 10), "an end did not exit 1")
    ends = list(map(start, ENDS))
    rig.expect(wait_for(lambda: all(end.poll() == 0 for end in ends), 40), f"no end after the hang: {errors()}")
    rig.expect(filecmp.cmp(source, places["out"], shallow=False), "the output differs from the source")
    rig.counts["transfers"] += 1


def check_files(rig: Rig) -> None:
    """`send` and `recv`, with the hang under the output or either state folder."""
    source = rig.folder / "source"
    source.write_bytes(rig.random.randbytes(60_000_001))
    for victim in itertools.cycle(["out", *ENDS]):
        if not rig.running():
            return
        with own_disk(rig) as disk:
            hang_transfer(rig, source, disk, victim)
