"""`acked N` against the system calls of `recv`, on disks that strace makes slow or failing."""

import bisect
import filecmp
import itertools
import math
import re
import socket
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from rig import Child, Rig, free_address, kill, replace_folder, wait_for, whole_lines

SIZE = 60_000_007
SLOW, FAILING = "delay_enter=40000", "error=EIO:when=3+"
LINE = re.compile(r"([\d.]+) (\w+)\(\d+<(.*?)>(.*)\) += (\S+)(?:.* <([\d.]+)>)?")


class Call(NamedTuple):
    began: float
    ended: float
    name: str
    path: Path
    arguments: str
    succeeded: bool


def traced_calls(folder: Path) -> Iterator[Call]:
    for trace in folder.glob("trace-*"):
        for found in filter(None, map(LINE.match, whole_lines(trace))):
            began, name, path, arguments, result, took = found.groups()
            yield Call(float(began), float(began) + float(took or 0), name, Path(path), arguments, result.isdecimal())


def judge(rig: Rig, out: Path) -> None:
    """Each write must be followed by a whole sync, before any of its bytes is first acknowledged."""
    calls = sorted(traced_calls(out.parent))
    syncs = [call for call in calls if call.name in ("fsync", "fdatasync") and call.succeeded]
    acks = [(call.began, int(n[1])) for call in calls if (n := re.match(r', "acked (\d+)', call.arguments))]
    highest = list(itertools.accumulate((count for _, count in acks), max))
    if not rig.expect(highest[-1:] == [SIZE], "the trace lacks the last acknowledgement"):
        return
    named = any(sync.path == out.parent and sync.ended <= acks[0][0] for sync in syncs)
    rig.expect(named, "bytes were acknowledged before the output's name was synced")
    written = 0
    for write in (call for call in calls if call.name == "pwrite64" and call.path == out):
        size, offset = map(int, re.findall(r", (\d+), (\d+)[^,]*$", write.arguments)[0])
        synced = min((s.ended for s in syncs if s.path == out and s.began >= write.ended), default=math.inf)
        acked, count = acks[bisect.bisect_right(highest, offset)]
        rig.expect(synced <= acked, f"acked {count} came before the write at {offset} was synced")
        written += size
        rig.counts["writes"] += 1
    rig.expect(written >= SIZE, f"the trace shows only {written} bytes being written")
    rig.counts.update(acknowledgements=len(acks), transfers=1)


def transfer(rig: Rig, source: Path, address: str) -> None:
    folder = rig.folder / "transfer"
    replace_folder(folder, None)
    folder.mkdir()
    out = folder / "out"
    options: dict[str, list[object]] = {
        "send": ["--to", address, "--burst", "1MB", "--every", "50ms", source],
        "recv": ["--listen", address, "--out", out],
    }

    def start(end: str, name: str, disk: str) -> Child:
        # With -D the child is the program itself, and strace ends with it.
        strace = ["strace", "-D", "-ff", "-ttt", "-T", "-y", "-o", folder / f"trace-{name}"]
        strace += ["-e", "trace=write,pwrite64,fsync,fdatasync", "-e", f"inject=fdatasync:{disk}"]
        command = [rig.program, end, "--key", rig.key, "--state", folder / end, "--timeout", "10s", *options[end]]
        return rig.start([*strace, *command], folder / f"{name}.log")

    def attempt(number: int, how: str) -> None:
        ends = {end: start(end, f"{number}-{end}", FAILING if how == end else SLOW) for end in options}
        if how in ends:
            wait_for(lambda: ends[how].poll() is not None, 20)
            error = (folder / f"{number}-{how}.err").read_text()
            rig.expect(ends[how].returncode == 1 and "storage" in error, f"{how} on a failing disk gave {error!r}")
            rig.counts["failing disk"] += 1
        elif how == "kill":
            rig.expect(wait_for(lambda: whole_lines(folder / f"{number}-send.log"), 20), "nothing was acknowledged")
            time.sleep(rig.random.uniform(0, 0.2))
            rig.counts["kill"] += 1
        else:
            rig.expect(wait_for(lambda: all(child.poll() == 0 for child in ends.values()), 60), "no end")
        for child in ends.values():
            kill(child)

    for number, how in enumerate([*rig.random.sample(["kill", "kill", "send", "recv"], 4), "finish"]):
        attempt(number, how)
    rig.expect(filecmp.cmp(source, out, shallow=False), "the output differs from the source")
    judge(rig, out)


def has_ipv6() -> bool:
    try:
        with socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as probe:
            probe.bind(("::1", 0))
    except OSError:
        return False
    return True


def check(rig: Rig) -> None:
    source = rig.folder / "source"
    source.write_bytes(rig.random.randbytes(SIZE))
    for ipv6 in itertools.cycle([False, has_ipv6()]):
        if not rig.running():
            return
        address = free_address()
        transfer(rig, source, f"[::1]:{address.split(':')[1]}" if ipv6 else address)
        rig.counts["transfers over IPv6"] += ipv6
