"""Trains four PyTorch jobs across one link that the kernel shapes, and prints how long each takes on each transport.

Each job has two hosts, which are network namespaces. Every run must end with the same losses. It needs root,
iproute2, four cores, and a Python with PyTorch and the taketurns wheel. It leaves nothing behind.
"""

import argparse
import json
import math
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

import central_order
from mixes import Job, mix


class Contender(NamedTuple):
    backend: str
    policy: str = "taketurns"
    tcp: str = "cubic"
    has_own_link: bool = False


CONTENDERS = {
    "alone": Contender("taketurns", has_own_link=True),
    "taketurns": Contender("taketurns"),
    "fair": Contender("taketurns", policy="fair"),
    "gloo-alone": Contender("gloo", has_own_link=True),
    "gloo-cubic": Contender("gloo"),
    "gloo-bbr": Contender("gloo", tcp="bbr"),
}
INSIDE = "REAL_JOBS_INSIDE"

Process = subprocess.Popen[str]


class Record(NamedTuple):
    """Of a job's first rank."""

    ends: list[float]
    cpu: float
    loss: float
    traffic: central_order.Samples

    @property
    def seconds(self) -> float:
        return self.ends[-1] - self.ends[0]


def run(*commands: str) -> None:
    for command in commands:
        subprocess.run(command.split(), check=True)


def lay_out(jobs: int, options: argparse.Namespace) -> None:
    """Makes two hosts for each job, and a link between two switches."""
    run("mount -t tmpfs none /run", "mount -t sysfs none /sys")
    shaper = f"tbf rate {options.gbit}gbit burst 128k latency {options.buffer_ms}ms"
    for job in range(jobs):
        run(f"ip link add end{job}-0 type veth peer name end{job}-1")
        for place in (f"{job}-0", f"{job}-1"):
            run(
                f"ip link add switch{place} up type bridge",
                f"ip link set end{place} up master switch{place}",
                f"tc qdisc add dev end{place} root {shaper}",
                f"ip netns add host{place}",
                f"ip link add host{place} up type veth peer name eth0 netns host{place}",
                f"ip -n host{place} address add 10.0.{job}.{int(place[-1]) + 1}/16 dev eth0 noprefixroute",
                f"ip -n host{place} link set eth0 up",
                f"ip -n host{place} link set lo up",
            )


def start_job(number: int, job: Job, contender: Contender, folder: Path) -> list[Process]:
    for side in (0, 1):
        run(
            f"ip link set host{number}-{side} master switch{number * contender.has_own_link}-{side}",
            f"ip -n host{number}-{side} route replace 10.0.0.0/16 dev eth0 congctl {contender.tcp}",
        )
    variables = os.environ | {
        "WORLD_SIZE": str(job.ranks),
        "MASTER_ADDR": f"10.0.{number}.1",
        "MASTER_PORT": "29500",
        "GLOO_SOCKET_IFNAME": "eth0",
        "OMP_NUM_THREADS": "1",
        "TORCH_CPP_LOG_LEVEL": "ERROR",
        "PYTHONWARNINGS": "ignore:FSDP2-wrapped",
        "TAKETURNS_POLICY": contender.policy,
    }
    script = str(Path(__file__).with_name("transformer.py"))
    command = [sys.executable, script, contender.backend, tempfile.mkdtemp(dir=folder), json.dumps(job)]
    return [
        subprocess.Popen(
            ["ip", "netns", "exec", f"host{number}-{rank * 2 // job.ranks}", *command],
            env=variables | {"RANK": str(rank)},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        for rank in range(job.ranks)
    ]


def sample_links(links: int, ranks: list[Process]) -> list[central_order.Samples]:
    counters = [Path(f"/sys/class/net/end{link}-0/statistics/tx_bytes") for link in range(links)]
    traffic: list[central_order.Samples] = [[] for _ in counters]
    while any(rank.poll() is None for rank in ranks):
        for counter, samples in zip(counters, traffic, strict=True):
            samples.append((time.monotonic(), int(counter.read_text())))
        time.sleep(0.001)
    return traffic


def train(jobs: list[Job], name: str, folder: Path) -> list[Record]:
    by_job = [start_job(number, job, CONTENDERS[name], folder) for number, job in enumerate(jobs)]
    ranks = [rank for job in by_job for rank in job]
    if not all(rank.stdout and rank.stdout.readline() for rank in ranks):
        sys.exit(f"A job did not start on {name}.")
    for rank in ranks:
        print("go", file=rank.stdin, flush=True)
    traffic = sample_links(len(jobs), ranks if name == "alone" else [])
    outputs = {rank: rank.communicate()[0] for rank in ranks}
    if any(rank.returncode for rank in ranks):
        sys.exit(f"A job failed on {name}.")
    return [Record(**json.loads(outputs[job[0]]), traffic=each) for job, each in zip(by_job, traffic, strict=True)]


def compare(jobs: list[Job], options: argparse.Namespace, folder: Path) -> None:
    print(f"| transport | mean, s | {' | '.join(job.style for job in jobs)} | CPU of the first rank, s |")
    print("| --- " * (len(jobs) + 3) + "|", flush=True)
    first: list[Record] = []
    for name in options.contenders:
        records = train(jobs, name, folder)
        first = first or records
        for job, record, expected in zip(jobs, records, first, strict=True):
            if not math.isclose(record.loss, expected.loss, rel_tol=1e-5):
                sys.exit(f"On {name}, {job.style} ended with a loss of {record.loss} and not {expected.loss}.")
        mean = statistics.fmean(record.seconds for record in records)
        cells = " | ".join(f"{record.seconds:.1f}" for record in records)
        print(f"| {name} | {mean:.1f} | {cells} | {records[0].cpu:.1f} |", flush=True)
        if name == "alone" and options.program:
            traffic = [(record.traffic, record.ends) for record in records]
            scenario = options.scenario or folder / "jobs.toml"
            slowdown = central_order.slowdown(options.program, traffic, options.gbit, scenario)
            print(f"| central order, modelled | {mean * slowdown:.1f} |" + " |" * (len(jobs) + 1), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mix", choices=["like", "unlike"], help="four equal DDP jobs, or four styles of training")
    parser.add_argument("--seed", type=int, help="draw other models and periods")
    parser.add_argument("--contenders", nargs="+", choices=CONTENDERS, default=list(CONTENDERS))
    parser.add_argument("--gbit", type=float, default=1, help="the link's rate")
    parser.add_argument("--buffer-ms", type=float, default=10)
    parser.add_argument("--program", type=Path, help="the taketurns program, to model a central order from `alone`")
    parser.add_argument("--scenario", type=Path, help="keep that model in this file")
    options = parser.parse_args()
    if INSIDE not in os.environ:
        subprocess.run([sys.executable, "-m", "taketurns_torch"], check=True, stdout=subprocess.DEVNULL)
        unshare = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
        os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], os.environ | {INSIDE: "1"})
    jobs = mix(options.mix, options.seed, options.gbit)
    lay_out(len(jobs), options)
    with tempfile.TemporaryDirectory() as folder:
        compare(jobs, options, Path(folder))


if __name__ == "__main__":
    main()
