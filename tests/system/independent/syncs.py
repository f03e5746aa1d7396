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
FAILING_END = {"the output's disk fails": "recv", "all of recv's disks fail": "recv", "send's disk fails": "send"}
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


def judge(rig: Rig, folder: Path, out: Path) -> None:
    """Each write must be followed by a whole sync, before any of its bytes is first acknowledged."""
    calls = sorted(traced_calls(folder))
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
    rig.counts.update(acknowledgements=len(acks))


def transfer(rig: Rig, source: Path, address: str) -> None:
    folder = rig.folder / "transfer"
    replace_folder(folder, None)
    out = folder / "output/out"  # In a folder of its own, which the state has no cause to sync.
    out.parent.mkdir(parents=True)
    options: dict[str, list[object]] = {
        "send": ["--to", address, "--burst", "1MB", "--every", "50ms", source],
        "recv": ["--listen", address, "--out", out],
    }

    def start(end: str, name: str, how: str) -> Child:
        # With -D the child is the program itself, and strace ends with it.
        strace = ["strace", "-D", "-ff", "-ttt", "-T", "-y", "-o", folder / f"trace-{name}"]
        strace += ["-e", "trace=write,pwrite64,fsync,fdatasync"]
        if FAILING_END.get(how) == end:
            strace += ["-e", "inject=fdatasync:error=EIO:when=3+"]
        elif end == "recv":
            strace += ["-e", "inject=fdatasync:delay_enter=40000"]
        # Were the state's disk as bad as the output's, it would hide a commit that ignores the output's sync.
        if end == "recv" and how != "all of recv's disks fail":
            strace += ["-P", out, "-P", out.parent]
        command = [rig.program, end, "--key", rig.key, "--state", folder / end, "--timeout", "10s", *options[end]]
        return rig.start([*strace, *command, "--name", "file"], folder / f"{name}.log")

    def attempt(number: int, how: str) -> None:
        ends = {end: start(end, f"{number}-{end}", how) for end in options}
        rig.counts[how] += 1
        if how in FAILING_END:
            failing = FAILING_END[how]
            wait_for(lambda: ends[failing].poll() is not None, 20)
            error = (folder / f"{number}-{failing}.err").read_text()
            rig.expect(ends[failing].returncode == 1 and "storage" in error, f"{how}: {failing} said {error!r}")
        elif how == "kill":
            rig.expect(wait_for(lambda: whole_lines(folder / f"{number}-send.log"), 20), "nothing was acknowledged")
            time.sleep(rig.random.uniform(0, 0.2))
        else:
            rig.expect(wait_for(lambda: all(child.poll() == 0 for child in ends.values()), 60), "no end")
        for child in ends.values():
            kill(child)

    for number, how in enumerate([*rig.random.sample(["kill", "kill", *FAILING_END], 5), "finish"]):
        attempt(number, how)
    rig.expect(filecmp.cmp(source, out, shallow=False), "the output differs from the source")
    judge(rig, folder, out)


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
