"""Plays one case on real sockets. Each host is an unnamed network namespace, so nothing is left behind."""

import ctypes
import fcntl
import heapq
import itertools
import os
import random
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from paths import NoisyPath

sys.path.append(str(Path(__file__).resolve().parents[1] / "collective"))
from namespaces import NEW_NETWORK, become_cabled_host, libc  # noqa: E402

TRACES = Path(__file__).resolve().parent / "traces"
MEAN_ABSENCE = 0.003
TCP_BURSTS = 10  # The job beside the others sends this many of their bursts in each call.

Process = subprocess.Popen[str]
Call = tuple[float, float]  # when it began and ended, in seconds from the start


@dataclass(frozen=True)
class Case:
    path: NoisyPath
    jobs: int
    transport: str  # a policy or a TCP
    seed: int
    programs: Path  # the folder of noisy_wire and noisy_job
    variables: dict[str, str]

    @property
    def iterations(self) -> int:
        return self.path.iterations if self.jobs > 1 else max(self.path.iterations * 2 // 5, 7)

    @property
    def compute(self) -> float:
        """In seconds."""
        bursts = 5 if self.path.beside else self.path.jobs if self.jobs > 1 else 1.5
        return (bursts * self.path.burst + self.path.round_trip) / 1e3


@dataclass(frozen=True)
class Record:
    calls: list[list[list[Call]]]  # by job and rank; a rank that failed or ran out of time has too few
    start: float  # by the monotonic clock
    tcp_share: float  # the part of the link that the job beside them had
    loss: float
    queue: float  # a packet's mean wait, in seconds
    lateness: float  # the wire's own, in seconds


def make_host(host: int, path: NoisyPath) -> tuple[int, int]:
    """Moves this process to a new namespace, and returns descriptors for that and for its cable."""
    descriptors = become_cabled_host(host, path.mtu)
    ethtool, set_link, speed = 0x8946, 2, path.stated_mbit or 0xFFFF_FFFF
    link = ctypes.create_string_buffer(struct.pack("IIIHB13xH14x", set_link, 0, 0, speed & 0xFFFF, 1, speed >> 16))
    with socket.socket() as any_socket:
        fcntl.ioctl(any_socket, ethtool, struct.pack("16sP16x", b"eth0", ctypes.addressof(link)))
    # This is the namespace's own. A socket that began under BBR would stay paced.
    Path("/proc/sys/net/ipv4/tcp_congestion_control").write_text("reno")
    return descriptors


def words(**options: Any) -> list[str]:
    """Each value may be a list."""
    pairs = ((name.replace("_", "-"), value if isinstance(value, list) else [value]) for name, value in options.items())
    return [str(word) for name, values in pairs for word in (f"--{name}", *values)]


def start_wire(case: Case, cables: list[int]) -> Process:
    path = case.path
    traces = [name if name == "none" else TRACES / f"{name}.txt" for name in path.traces.split("/")]
    options = words(rate=path.mbit * 1e6, one_way=path.round_trip / 2e3, buffer=path.buffer / 1e3, loss=path.loss)
    options += words(before=path.before, after=path.after, seed=case.seed, cables=cables, traces=traces)
    command = [str(case.programs / "noisy_wire"), *options, *["--caps"] * path.has_caps]
    wire = subprocess.Popen(command, pass_fds=cables, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    os.setpriority(os.PRIO_PROCESS, wire.pid, -20)
    return wire


def start_rank(case: Case, job: int, rank: int, start: float, folder: str) -> Process:
    """In this process's present namespace."""
    path = case.path
    if job < case.jobs:
        work = words(transport=case.transport, bytes=path.sum_bytes(), compute=case.compute, iterations=case.iterations)
    else:
        work = words(transport=path.beside, bytes=TCP_BURSTS * path.sum_bytes(), iterations=1000)
    members = [f"10.0.0.{path.host_of(job, each) + 1}:{7000 + job}" for each in range(path.ranks)]
    place = words(rank=rank, start=start, seed=100 * case.seed + job, members=members)
    private = {"TAKETURNS_INTERFACE": "eth0", "XDG_CONFIG_HOME": folder, "XDG_RUNTIME_DIR": folder}
    private |= {"TAKETURNS_JOB": f"job{job}", "RANK": str(rank)}
    command = [str(case.programs / "noisy_job"), *work, *place]
    return subprocess.Popen(command, env=os.environ | case.variables | private, stdout=subprocess.PIPE, text=True)


def wait_for(hosts: list[list[Process]], case: Case, start: float, end: float) -> None:
    """Meanwhile it takes the hosts off their cores."""
    draw, absent = random.Random(case.seed), case.path.absent
    changes = [(start + draw.random() * MEAN_ABSENCE / absent, host, True) for host in range(len(hosts)) if absent]
    heapq.heapify(changes)
    while time.monotonic() < end and any(rank.poll() is None for rank in itertools.chain(*hosts)):
        if not changes:
            time.sleep(0.1)
            continue
        due, host, stops = heapq.heappop(changes)
        time.sleep(max(0, due - time.monotonic()))
        for rank in hosts[host]:
            rank.send_signal(signal.SIGSTOP if stops else signal.SIGCONT)
        heapq.heappush(changes, (due + draw.expovariate((1 if stops else absent) / MEAN_ABSENCE), host, not stops))


def read_calls(rank: Process, start: float) -> list[Call]:
    times = [float(word) - start for word in rank.communicate()[0].split()]
    return list(zip(times[::2], times[1::2], strict=True))


def play(case: Case) -> Record:
    """It leaves the calling process in another network namespace."""
    path = case.path
    jobs: list[list[Process]] = [[] for _ in range(case.jobs + bool(path.beside))]
    hosts = [make_host(host, path) for host in range(path.host_of(len(jobs) - 1, path.ranks - 1) + 1)]
    judged: list[list[Process]] = [[] for _ in hosts]
    wire = start_wire(case, [cable for _, cable in hosts])
    start = time.monotonic() + 0.7 + 15 * path.round_trip / 1e3
    with tempfile.TemporaryDirectory() as folder:
        try:
            for job, rank in itertools.product(range(len(jobs)), range(path.ranks)):
                libc.setns(hosts[path.host_of(job, rank)][0], NEW_NETWORK)
                jobs[job].append(start_rank(case, job, rank, start, folder))
                if job < case.jobs:
                    judged[path.host_of(job, rank)].append(jobs[job][-1])
            patience = 10 + case.iterations * (case.compute + 6 * len(jobs) * path.burst / 1e3)
            wait_for(judged, case, start, start + patience)
        finally:
            for ending in signal.SIGSTOP, signal.SIGKILL:  # All stop first, so that none reports another's death.
                for process in itertools.chain(*jobs):
                    process.send_signal(ending)
            summary = wire.communicate()[0]
        calls = [[read_calls(process, start) for process in ranks] for ranks in jobs]
    if wire.returncode != 0:
        raise OSError("the wire failed")
    beside = calls.pop()[0] if path.beside else []
    tcp_share = TCP_BURSTS * path.burst / 1e3 * len(beside) / (beside[-1][1] - beside[0][0]) if beside else 0
    return Record(calls, start, tcp_share, *map(float, summary.split()))
