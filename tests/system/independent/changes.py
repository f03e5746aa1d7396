"""The table "When something has changed" of docs/transfer.md: after a part of the file, and after all of it."""

import itertools
import os
from collections.abc import Callable
from pathlib import Path

from rig import Child, Rig, free_address, kill, replace_folder, wait_for, whole_lines

SIZE = 20_000_003


def flip(path: Path, offset: int) -> None:
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


# Each takes the source and the output, and says whether the transfer must then be refused as diverged.
CHANGES: dict[str, tuple[Callable[[Path, Path], object], bool]] = {
    "nothing": (lambda source, out: None, False),
    "output removed": (lambda source, out: out.unlink(), False),
    "output shortened": (lambda source, out: os.truncate(out, 12_345), False),
    "output changed": (lambda source, out: flip(out, 54_321), True),
    "source changed": (lambda source, out: flip(source, 54_321), True),
    "source shortened": (lambda source, out: os.truncate(source, 54_321), True),
    "source changed further on": (lambda source, out: flip(source, SIZE - 1), False),
    "source grown": (lambda source, out: os.truncate(source, SIZE + 999), False),
}


def trial(rig: Rig, change: str, whole: bool, wiped: tuple[str, ...]) -> None:
    folder = rig.folder / "trial"
    replace_folder(folder, None)
    folder.mkdir()
    source, out, address = folder / "source", folder / "out", free_address()
    source.write_bytes(rig.random.randbytes(SIZE))

    def start(run: str, *pace: str) -> list[Child]:
        ends = {"send": ["--to", address, *pace, source], "recv": ["--listen", address, "--out", out]}
        common = ["--name", "file", "--key", rig.key, "--timeout", "4s", "--state"]
        return [
            rig.start([rig.program, end, *common, folder / end, *rest], folder / f"{run}-{end}.log")
            for end, rest in ends.items()
        ]

    def over() -> bool:
        return all(child.poll() is not None for child in children)

    children = start("first") if whole else start("first", "--burst", "1MB", "--every", "20s")
    rig.expect(wait_for(lambda: over() if whole else whole_lines(folder / "first-send.log"), 15), "no first run")
    for child in children:
        kill(child)
    alter, refused = CHANGES[change]
    refused |= whole and change in ("source changed further on", "source grown")
    alter(source, out)
    for end in wiped:
        replace_folder(folder / end, None)
    before = out.read_bytes() if out.exists() else b""
    children = start("second")
    name = f"{change}, after {'all' if whole else 'a part'}, with {wiped} wiped"
    rig.expect(wait_for(over, 20), f"{name}: a hang")
    errors = "".join((folder / f"second-{end}.err").read_text() for end in ("send", "recv"))
    codes = [child.returncode for child in children]
    same = out.read_bytes() == source.read_bytes()
    rig.expect(0 not in codes or same, f"{name}: an end exited 0, and the files differ")
    if refused and not (change == "source grown" and wiped):
        rig.expect("diverged" in errors and out.read_bytes() == before, f"{name}: not refused: {codes} {errors}")
    elif not refused:
        rig.expect(codes == [0, 0] and same, f"{name}: gave {codes}, same: {same}, {errors}")
    rig.counts["cases"] += 1


def check(rig: Rig) -> None:
    cases = list(itertools.product(CHANGES, [False, True], [(), ("send",), ("recv",), ("send", "recv")]))
    rig.random.shuffle(cases)
    for case in cases:
        if rig.running():
            trial(rig, *case)
