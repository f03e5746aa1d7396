#!/usr/bin/env python3
"""Plays larchmont on this machine, whole or as many hosts, and prints one line of figures.

Each host is a real `taketurns run --hosts` with its own address, cores and monotonic clock, in a private network
namespace. That exercises the rendezvous, the placement, the merge and recovery, but not a real network.
With --faults, three hosts also crash, and three more are later cut off.
Needs util-linux and iproute2, and no root.
"""

import argparse
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from larchmont import CRASH_AT, OUTAGE, PARTITION_AT, RELAUNCH_AT, ROOT, add_options, scenario_text
from list_outages import Outage, list_outages
from recovery import describe_recovery


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, default=ROOT / "build/taketurns")
    parser.add_argument("--hosts", type=int, default=1)
    add_options(parser)
    parser.add_argument("--slow", type=float, default=8)
    parser.add_argument("--policy", default="taketurns")
    parser.add_argument("--paths", type=int, help="as for `taketurns run`")
    parser.add_argument("--out", type=Path, help="a new folder to keep the hosts' folders in")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


class Hosts:
    def __init__(self, arguments: argparse.Namespace, folder: Path) -> None:
        self.arguments, self.folder = arguments, folder
        self.addresses = [f"127.100.{index // 250}.{index % 250 + 1}" for index in range(arguments.hosts)]
        self.outs = [folder / f"host{index}" for index in range(arguments.hosts)]
        (folder / "hosts").write_text("\n".join(self.addresses))
        (folder / "larchmont.toml").write_text(scenario_text(arguments))
        self.copies = [self.start(index) for index in range(arguments.hosts)]

    def start(self, index: int) -> subprocess.Popen[bytes]:
        count = self.arguments.hosts
        command = [self.arguments.program, "run", self.folder / "larchmont.toml", "--out", self.outs[index]]
        command += ["--slow", self.arguments.slow, "--policy", self.arguments.policy]
        command += ["--paths", self.arguments.paths] if self.arguments.paths else []
        if count > 1:
            cores = sorted(os.sched_getaffinity(0))
            first = index * len(cores) // count
            own = cores[first : max(first + 1, (index + 1) * len(cores) // count)]
            clock = ["unshare", "--time", "--monotonic", random.randrange(100_000)]
            command = ["taskset", "-c", ",".join(map(str, own)), *clock, *command]
            command += ["--hosts", self.folder / "hosts", "--host-index", index, "--listen", self.addresses[index]]
        with (self.folder / f"host{index}.log").open("a") as log:
            return subprocess.Popen(list(map(str, command)), stdout=log, stderr=log)

    def play_faults(self) -> list[Outage]:
        """The launcher announces the relaunch, which tells this script the scenario's time."""
        while "kill of" not in (self.folder / "host0.log").read_text() and self.copies[0].poll() is None:
            time.sleep(0.01)
        origin = time.monotonic() - RELAUNCH_AT * self.arguments.slow

        def sleep_until(seconds: float) -> float:
            time.sleep(max(0.0, origin + seconds * self.arguments.slow - time.monotonic()))
            return time.time()

        def partition(verb: str) -> None:
            for index in victims[3:]:
                for direction in ("from", "to"):
                    ip(f"rule {verb} pref 1 {direction} {self.addresses[index]} blackhole")

        victims = random.Random(1).sample(range(self.arguments.hosts), 6)
        crashed = sleep_until(CRASH_AT)
        for index in victims[:3]:
            self.copies[index].kill()
            self.copies[index].wait()
        restarted = sleep_until(CRASH_AT + OUTAGE)
        for index in victims[:3]:
            self.copies[index] = self.start(index)
        parted = sleep_until(PARTITION_AT)
        partition("add")
        sleep_until(PARTITION_AT + OUTAGE)
        partition("del")
        crashes = [Outage(index, crashed, restarted, True) for index in victims[:3]]
        return crashes + [Outage(index, parted, time.time(), False) for index in victims[3:]]

    def wait(self) -> None:
        for index, copy in enumerate(self.copies):
            if copy.wait() != 0:
                sys.exit(f"host {index} failed:\n{(self.folder / f'host{index}.log').read_text()[-2000:]}")


def ip(command: str) -> None:
    subprocess.run(["ip", *command.split()], check=True)


def report(arguments: argparse.Namespace, outs: list[Path]) -> None:
    audit = subprocess.run([arguments.program, "audit", *outs], capture_output=True, text=True, check=False)
    subprocess.run([arguments.program, "report", *outs], capture_output=True, check=False)
    print("\n".join(line[:150] for line in audit.stdout.splitlines() if not line.startswith(("  ", "4."))))
    if arguments.faults:
        print(describe_recovery(outs[0]))
    hosts = [json.loads((out / "host.json").read_text()) for out in outs]

    def total(key: str) -> float:
        return float(sum(host[key] for host in hosts))

    print(
        f"{len(hosts)} hosts, --slow {arguments.slow:g}: {total('trusted'):.0f} trusted;"
        f" start-up {max(host['startup_seconds'] for host in hosts):.1f} s;"
        f" cores {100 * total('machine_busy') / len(hosts):.0f}% busy"
        f" (workers {total('worker_cores'):.1f}, {total('switch_processes'):.0f} switches {total('switch_cores'):.1f});"
        f" busiest {max(host['busiest_process'] for host in hosts):.2f};"
        f" {total('packets_delivered') / total('batches_delivered'):.1f} packets a batch;"
        f" p99 delivery {1e6 * statistics.median(host['delivery_lateness']['p99'] for host in hosts):.0f} us late;"
        f" clock error {1e6 * max(host.get('clock_error_seconds', 0) for host in hosts):.0f} us"
    )


def main() -> None:
    arguments = parse_arguments()
    if arguments.hosts > 1 and not arguments.inside:
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv, "--inside"])
    if arguments.inside:
        ip("link set lo up")
        ip("rule add pref 2 lookup local")  # So that a partition's rules can come before it.
        ip("rule del pref 0")
    with tempfile.TemporaryDirectory() as temporary:
        folder = arguments.out or Path(temporary)
        folder.mkdir(parents=True, exist_ok=arguments.out is None)
        hosts = Hosts(arguments, folder)
        try:
            outages = hosts.play_faults() if arguments.faults else []
            hosts.wait()
        finally:
            for copy in hosts.copies:
                copy.kill()
        if outages:
            list_outages(hosts.outs, outages)
        report(arguments, hosts.outs)


if __name__ == "__main__":
    main()
