"""What every check needs: a folder, child processes, their logs, and a tally."""

import contextlib
import functools
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, NamedTuple

Event = dict[str, Any]
Child = subprocess.Popen[bytes]


class Tools(NamedTuple):
    programs: list[Path]  # The one under test, and perhaps an older one.
    judge: Path | None
    torch_python: Path | None
    sanitized: Path | None  # A build folder for the clients.


class Rig:
    def __init__(self, tools: Tools, folder: Path, seed: str, seconds: float) -> None:
        self.tools, self.folder, self.seed = tools, folder, seed
        self.programs, self.program = tools.programs, tools.programs[0]
        self.through_c = False
        self.versions = random.Random(f"{seed}/versions")
        self.random = random.Random(seed)
        self.counts: Counter[str] = Counter()
        self.worst: dict[str, float] = {}
        self.faults: list[str] = []
        self.notes: list[str] = []
        self.children: list[Child] = []
        folder.mkdir()
        self.key = folder / "key"
        self.key.touch(0o600)
        self.key.write_bytes(subprocess.check_output([self.programs[-1], "keygen"]))
        self.key.chmod(0o600)
        self.seconds = seconds

    @functools.cached_property
    def deadline(self) -> float:
        """It counts from the first use, so that no slow preparation leaves a check with nothing done."""
        return time.monotonic() + self.seconds

    def has_time(self) -> bool:
        return time.monotonic() < self.deadline

    def running(self) -> bool:
        return self.has_time() and not self.faults

    def expect(self, holds: bool, fault: str) -> bool:
        if not holds:
            self.faults.append(fault)
        return holds

    def measure(self, name: str, seconds: float, limit: float) -> None:
        self.worst[name] = max(self.worst.get(name, 0), round(seconds, 3))
        self.expect(seconds <= limit, f"{name}: {seconds:.3f} s, over {limit} s")

    def any_version(self) -> Path:
        program = self.versions.choice(self.programs)
        if len(self.programs) > 1:
            self.counts["newer starts" if program == self.program else "older starts"] += 1
        return program

    def start(self, command: Sequence[object], log: Path, **environment: str) -> Child:
        """The child's output is added to `log`, and its errors to LOG.err."""
        with log.open("ab") as out, log.with_suffix(".err").open("ab") as err:
            guarded = ["setpriv", "--pdeathsig", "KILL", *map(str, command)]
            self.children.append(subprocess.Popen(guarded, stdout=out, stderr=err, env=os.environ | environment))
        return self.children[-1]

    def start_client(
        self, script: str, log: Path, version: Path | None = None, entry: Sequence[object] = (), /, **plan: object
    ) -> Child:
        build = self.tools.sanitized or (version or self.program).parent
        library = {"TAKETURNS_LIBRARY": str(build / "libtaketurns.so")} if self.through_c else {}
        command = [*entry, *(sanitizing(build) if self.tools.sanitized else []), sys.executable]
        plan |= {"build": str(build)}
        return self.start([*command, *self.script(script, plan)], log, PYTHONPATH=f"{build}/python", **library)

    def start_torch_client(self, log: Path, /, **plan: object) -> Child:
        """Its interpreter has the wheel installed."""
        return self.start([self.tools.torch_python, *self.script("torch_client.py", plan)], log, PYTHONPATH="")

    def script(self, name: str, plan: dict[str, object]) -> list[object]:
        return [Path(__file__).with_name(name), json.dumps({"key": str(self.key), "seed": self.seed} | plan)]

    def close(self) -> None:
        for child in self.children:
            kill(child)
        self.children.clear()


@functools.cache
def sanitizing(build: Path) -> list[str]:
    """The start of a command that lets the interpreter load a sanitized library."""
    needed = subprocess.check_output(["ldd", build / "libtaketurns.so"], text=True)
    runtimes = re.findall(r"/\S+/lib[at]san\.so\S*", needed) + re.findall(r"/\S+/libstdc\+\+\.so\S*", needed)
    return ["setarch", "-R", "env", f"LD_PRELOAD={' '.join(runtimes)}", "ASAN_OPTIONS=detect_leaks=0"]


def lane_threads(child: Child) -> list[int]:
    """They start only under load, so they are evidence that a check reached the lanes."""
    with contextlib.suppress(OSError):
        names = Path(f"/proc/{child.pid}/task").glob("*/comm")
        return [int(name.parent.name) for name in names if name.read_text() == "taketurns-lane\n"]
    return []


def kill(child: Child) -> None:
    child.kill()
    child.wait()


def freeze(child: Child) -> None:
    """Returns once all its threads have stopped, so that its files can be copied."""
    child.send_signal(signal.SIGSTOP)
    if child.returncode is None:
        os.waitid(os.P_PID, child.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)


def thaw(child: Child) -> None:
    child.send_signal(signal.SIGCONT)


def wait_for(condition: Callable[[], object], seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.02)
    return True


def free_address() -> str:
    """A loopback address of its own, below the ephemeral ports, so that nothing takes it while its owner is dead."""
    for _ in range(100):
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe, contextlib.suppress(OSError):
            probe.bind((f"127.93.{random.randrange(256)}.{random.randrange(1, 255)}", random.randrange(10_000, 32_000)))
            return "{}:{}".format(*probe.getsockname())
    raise OSError("no free port on 127.93.0.0/16")


def replace_folder(folder: Path, source: Path | None) -> None:
    shutil.rmtree(folder, ignore_errors=True)
    if source and source.exists():
        shutil.copytree(source, folder)


def whole_lines(path: Path) -> list[str]:
    return path.read_text().split("\n")[:-1] if path.exists() else []


def note(what: str, **fields: object) -> None:
    os.write(1, json.dumps({"what": what, "at": time.monotonic(), "pid": os.getpid()} | fields).encode() + b"\n")


def events(log: Path, what: str) -> list[Event]:
    """A kill can tear a line, so only the last record that begins on each is read."""
    mark = f'{{"what": "{what}"'
    tails = (line[line.rfind('{"what"') :] for line in whole_lines(log))
    return [json.loads(tail) for tail in tails if tail.startswith(mark)]
