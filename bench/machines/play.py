#!/usr/bin/env python3
"""Plays periodic jobs between real machines, whose clocks must agree within a few hundredths of a second.

Start it on every host with the same arguments, but for --index. Each writes one file for each run, for report.py.
A run is CASE:TRANSPORT:SEED. The transport is a policy, cubic or bbr, and @FOLDER takes the library from that folder.
The cases are in cases.py.
"""

import argparse
import json
import math
import os
import resource
import sched
import signal
import socket
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from cases import OUTAGE, Job, make_case

BETWEEN_RUNS = 2.0  # in seconds
FIRST_PORT = 2000
PORTS_OF_A_RUN = 1000
PORTS_OF_A_JOB = 8  # one for each of its ranks on a host


@dataclass
class Rank:
    job: int
    rank: int
    command: list[str]
    variables: dict[str, str]
    output: Path
    process: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        with self.output.open("w") as output:
            self.process = subprocess.Popen(self.command, env=self.variables, stdout=output, stderr=output)

    def signal(self, number: int) -> None:
        if self.process:
            self.process.send_signal(number)

    def end(self, start: float) -> dict[str, object]:
        if self.process:
            self.process.kill()
            self.process.wait()
        lines = self.output.read_text().splitlines() if self.process else []
        self.output.unlink(missing_ok=True)
        calls = [[round(float(word) - start, 5) for word in line.split()] for line in lines if line[:1].isdigit()]
        joined = next((float(line.split()[1]) - start for line in lines if line.startswith("joined ")), None)
        errors = [line[:300] for line in lines if not line[:1].isdigit() and not line.startswith("joined ")]
        return {"job": self.job, "rank": self.rank, "joined": joined, "calls": calls, "errors": errors}


def counters(interface: str) -> dict[str, int]:
    """The bytes that the host has sent, and its cores' ticks."""
    names = ["user", "nice", "system", "idle", "disk", "interrupts", "soft_interrupts", "stolen"]
    ticks = dict(zip(names, map(int, Path("/proc/stat").read_text().split()[1:]), strict=False))
    sent = int(Path("/sys/class/net", interface, "statistics/tx_bytes").read_text())
    return {"sent": sent, "all": sum(ticks.values())} | ticks


def usage_of_children() -> tuple[float, int]:
    """Their processor time, and how often they have slept."""
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime, usage.ru_nvcsw


def members_of(job: Job, addresses: list[str], port: int) -> list[str]:
    return [f"{addresses[host]}:{port + job.hosts[:rank].count(host)}" for rank, host in enumerate(job.hosts)]


def play(options: argparse.Namespace, addresses: list[str], number: int, launch: float) -> float:
    """Plays one run, whose first processes start at `launch` on the monotonic clock. Returns how long it takes."""
    name, contender, seed = options.runs[number].split(":")
    transport, _, library = contender.partition("@")
    case = make_case(name, int(seed), len(addresses), options.mbit * 125_000, options.burst)
    start = launch + case.joining
    variables = os.environ | {"LD_LIBRARY_PATH": f"{library}:{os.environ.get('LD_LIBRARY_PATH', '')}"}
    events = sched.scheduler()
    ranks = []
    for index, job in enumerate(case.jobs):
        members = members_of(job, addresses, FIRST_PORT + number % 14 * PORTS_OF_A_RUN + index * PORTS_OF_A_JOB)
        for place in (place for place, host in enumerate(job.hosts) if host == options.index):
            command = [options.job, "--transport", job.foreign or transport, "--rank", place, "--bytes", job.size]
            command += ["--compute", job.compute, "--iterations", 10**6, "--start", start + job.start, "--seed", index]
            command += ["--nic", 8 * job.nic if math.isfinite(job.nic) else 0, "--times-join"]
            output = options.out / f"{options.index}-{index}-{place}.txt"
            rank = Rank(index, place, [*map(str, command), "--members", *members], variables, output)
            ranks.append(rank)
            events.enterabs(launch + job.start, 0, rank.start)
            dies = job.first_dies if place == 0 and job.first_dies else min(job.end, case.length)
            events.enterabs(start + dies, 0, rank.signal, (signal.SIGKILL,))
            if frozen := case.frozen.get(options.index):
                events.enterabs(start + frozen, 0, rank.signal, (signal.SIGSTOP,))
                events.enterabs(start + frozen + OUTAGE, 0, rank.signal, (signal.SIGCONT,))
    samples: list[dict[str, int]] = []
    for time_of_sample in (case.length / 2, case.length - 0.1):
        events.enterabs(start + time_of_sample, 0, lambda: samples.append(counters(options.interface)))
    used, slept = usage_of_children()
    try:
        events.run()
    finally:
        results = [rank.end(start) for rank in ranks]
    record = {"run": options.runs[number], "hosts": len(addresses), "mbit": options.mbit, "burst": options.burst}
    record |= {"ranks": results}
    record |= {"second_half": {name: samples[1][name] - samples[0][name] for name in samples[0]}}
    record |= {"processor": usage_of_children()[0] - used, "sleeps": usage_of_children()[1] - slept}
    (options.out / f"{options.start:.0f}-{number:03}-{options.index}.json").write_text(json.dumps(record))
    return case.joining + case.length


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--hosts", required=True, help="their names, with commas between them")
    parser.add_argument("--index", type=int, required=True, help="this host's place among them")
    parser.add_argument("--interface", default="eth0", help="the one whose bytes are counted")
    parser.add_argument("--mbit", type=float, required=True, help="the rate of each host's link")
    parser.add_argument("--burst", type=float, default=0.3, help="an equal job's time on the link, in seconds")
    parser.add_argument("--start", type=float, required=True, help="when to begin, in seconds since 1970")
    parser.add_argument("--job", required=True, help="the program noisy_job, of bench/noisy_path")
    parser.add_argument("--out", type=Path, required=True, help="a folder for the records")
    parser.add_argument("runs", nargs="+")
    options = parser.parse_args()
    addresses = [socket.gethostbyname(host) for host in options.hosts.split(",")]
    start = options.start
    for number in range(len(options.runs)):
        start += BETWEEN_RUNS
        start += play(options, addresses, number, start - time.time() + time.monotonic())


if __name__ == "__main__":
    main()
