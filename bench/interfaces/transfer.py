#!/usr/bin/python3
"""Times `send` and `recv` over loopback beside a local `dd` of the same file, which also syncs its copy."""

import argparse
import filecmp
import os
import random
import resource
import socket
import subprocess
import tempfile
import time
from pathlib import Path
from statistics import median

Command = list[str | Path]


def free_address() -> str:
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{probe.getsockname()[1]}"


def commands(program: str, source: Path, folder: Path) -> list[Command]:
    if program == "dd":
        return [["dd", f"if={source}", f"of={folder / 'out'}", "bs=1M", "conv=fdatasync", "status=none"]]
    address, common = free_address(), ["--name", "bench", "--key", str(source.with_name("key"))]
    return [
        [program, "recv", "--listen", address, "--state", folder / "recv", "--out", folder / "out", *common],
        [program, "send", "--to", address, "--state", folder / "send", source, *common],
    ]


def cpu_seconds() -> float:
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


def measure(program: str, source: Path) -> tuple[float, float]:
    """Seconds and CPU seconds, from the start of the processes to their end."""
    with tempfile.TemporaryDirectory(dir=source.parent) as folder:
        started, used = time.perf_counter(), cpu_seconds()
        ends = [subprocess.Popen(end, stdout=subprocess.DEVNULL) for end in commands(program, source, Path(folder))]
        codes = [end.wait() for end in ends]
        result = time.perf_counter() - started, cpu_seconds() - used
        assert not any(codes) and filecmp.cmp(source, f"{folder}/out", shallow=False)
        return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="*", default=["build/taketurns"], help="builds to time by turns")
    parser.add_argument("--folder", help="where the files go, such as a disk or /dev/shm")
    parser.add_argument("--sizes", type=float, nargs="+", default=[4e3, 3e7, 1e9])
    parser.add_argument("--rounds", type=int, default=5)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.folder) as folder:
        source = Path(folder, "source")
        source.with_name("key").touch(0o600)
        source.with_name("key").write_bytes(subprocess.check_output([options.programs[0], "keygen"]))
        for size in map(int, options.sizes):
            with source.open("wb") as file:
                file.writelines(random.randbytes(min(1 << 20, size - at)) for at in range(0, size, 1 << 20))
                os.fsync(file.fileno())
            programs = ["dd", *options.programs]
            rounds = [[measure(program, source) for program in programs] for _ in range(options.rounds)]
            for program, results in zip(programs, zip(*rounds, strict=True), strict=True):
                seconds, used = zip(*results, strict=True)
                print(
                    f"{size:>11} bytes {median(seconds):7.3f} s ({min(seconds):.3f} to {max(seconds):.3f}) "
                    f"{8e-9 * size / median(seconds):5.1f} Gbit/s  CPU {median(used):.2f} s  {program}"
                )


if __name__ == "__main__":
    main()
