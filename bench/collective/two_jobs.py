"""Checks that two jobs with several ranks on each host take turns on real sockets, and checks every answer.

The jobs have the same hosts, whose NICs the kernel shapes (tbf). A job computes for half as long again as its call
takes alone. A cell gives each job's iteration time over that of one job alone, in the second half of the run.
Run it as root, with a Python that has NumPy and the taketurns wheel.
"""

from __future__ import annotations

import argparse
import statistics
import time
from multiprocessing.queues import SimpleQueue
from typing import Any

import namespaces
import numpy as np
import taketurns
from shared_nic import FORK, run_all

KEYS = taketurns.Key.generate(), taketurns.Key.generate()


def run_rank(number: int, host: int, options: argparse.Namespace, results: SimpleQueue[Any]) -> None:
    job, local = divmod(number, options.ranks_per_host)
    ports = range(7000 + 100 * job, 7000 + 100 * job + options.ranks_per_host)
    members = [f"{namespaces.address_of(each)}:{port}" for each in range(options.hosts) for port in ports]
    rank = host * options.ranks_per_host + local
    group = taketurns.Group(taketurns.GroupEndpoint(KEYS[job], members[rank], policy=options.policy), rank, members)
    data, output = np.empty((2, int(options.size) // 4 // group.size * group.size), np.float32)
    is_sum, starts = options.call == "all_reduce", []
    time.sleep(max(0, options.start - time.monotonic()))
    for iteration in range(options.iterations):
        starts.append(time.monotonic())
        data.fill(iteration)
        group.all_reduce(data) if is_sum else group.all_to_all(data, output)
        assert (data == iteration * group.size if is_sum else output == iteration).all(), "a wrong answer"
        time.sleep(options.compute)
    if rank == 0:
        results.put(statistics.mean(np.diff(starts[options.iterations // 2 :])))


def run_host(host: int, options: argparse.Namespace, results: SimpleQueue[Any]) -> None:
    namespaces.become_host(host, options.mtu)
    namespaces.shell(f"tc qdisc add dev eth0 root tbf rate {options.gbit}gbit burst 32k latency 10ms")
    run_all(run_rank, range(options.jobs * options.ranks_per_host), host, options, results)


def iteration_times(options: argparse.Namespace, jobs: int, policy: str, compute: float) -> list[float]:
    run = argparse.Namespace(**vars(options), jobs=jobs, policy=policy, compute=compute, start=time.monotonic() + 1)
    results = FORK.SimpleQueue()
    run_all(run_host, range(options.hosts), run, results)
    return [results.get() for _ in range(jobs)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--call", choices=("all_reduce", "all_to_all"), default="all_reduce")
    parser.add_argument("--hosts", type=int, default=2)
    parser.add_argument("--ranks-per-host", type=int, default=4)
    parser.add_argument("--gbit", type=float, default=0.5, help="each NIC's rate")
    parser.add_argument("--mtu", type=int, default=1500)
    parser.add_argument("--size", type=float, default=3e6, help="a rank's tensor, in bytes")
    parser.add_argument("--iterations", type=int, choices=range(4, 1001), metavar="4..1000", default=40)
    options = parser.parse_args()
    namespaces.become_switch()
    compute = 1.5 * iteration_times(options, 1, "fair", 0)[0]
    alone = iteration_times(options, 1, "taketurns", compute)[0]
    print(f"alone: {1e3 * alone:.0f} ms", flush=True)
    for policy in ("fair", "taketurns"):
        times = iteration_times(options, 2, policy, compute)
        print(f"{policy}:", *(f"{each / alone:.2f}" for each in times), flush=True)


if __name__ == "__main__":
    main()
