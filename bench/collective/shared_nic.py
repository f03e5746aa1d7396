"""Checks the equal-share bound for ranks that share a NIC and are told nothing about it.

Two hosts have eight ranks each, and the kernel shapes each host's NIC (tbf). A burst's equal-share time is its time if
the NIC were split equally among all the flows that ever cross it, and its bound is 1.5 times that plus one buffer time.
Run it as root, with a Python that has NumPy and the taketurns wheel. It exits 1 if any burst breaks its bound.
"""

from __future__ import annotations

import argparse
import multiprocessing
import statistics
import sys
import time
from collections.abc import Callable
from multiprocessing.queues import SimpleQueue
from typing import Any

import namespaces
import numpy as np
import taketurns

HOSTS, RANKS_PER_HOST = 2, 8
RANKS = HOSTS * RANKS_PER_HOST
CASES = {
    "in_step": "eight pairs all-reduce at the same moment",
    "unequal": "the same, with sizes from a quarter to twice --size",
    "drifting": "eight pairs of unequal sizes, each at its own pace",
    "all_to_all": "all sixteen ranks exchange blocks",
    "ring": "all sixteen ranks all-reduce, and are numbered alternately",
}
KEY = taketurns.Key.generate()
FORK = multiprocessing.get_context("fork")


def run_rank(rank: int, case: str, options: argparse.Namespace, results: SimpleQueue[Any]) -> None:
    """Reports each burst's time and its equal-share time."""
    members = [f"{namespaces.address_of(each % HOSTS)}:{7000 + each}" for each in range(RANKS)]
    endpoint = taketurns.GroupEndpoint(KEY, members[rank])
    group = world = taketurns.Group(endpoint, rank, members)
    pair, size = rank // HOSTS, int(options.size)
    if case in ("unequal", "drifting"):
        size = size * (pair + 1) // 4
    if case == "all_to_all":
        crossing = size * RANKS_PER_HOST // HOSTS
    elif case == "ring":
        crossing = 2 * size * (RANKS - 1) // RANKS
    else:
        group = taketurns.Group(endpoint, rank % HOSTS, members[HOSTS * pair : HOSTS * (pair + 1)], name=f"pair{pair}")
        crossing = size * RANKS_PER_HOST
    data, output = np.empty((2, size // 4 // RANKS * RANKS), np.float32)
    bursts = []
    for iteration in range(options.iterations):
        data.fill(iteration)
        time.sleep(options.compute)
        (group if case == "drifting" else world).barrier()
        start = time.perf_counter()
        group.all_to_all(data, output) if case == "all_to_all" else group.all_reduce(data)
        bursts.append((time.perf_counter() - start, crossing * 8 / (options.gbit * 1e9)))
        assert (output == iteration if case == "all_to_all" else data == iteration * group.size).all(), "a wrong answer"
    world.barrier()
    results.put(bursts)


def run_all(target: Callable[..., None], numbers: range, *arguments: Any) -> None:
    processes = [FORK.Process(target=target, args=(number, *arguments)) for number in numbers]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    if any(process.exitcode for process in processes):
        sys.exit("a process failed")


def run_host(host: int, case: str, options: argparse.Namespace, results: SimpleQueue[Any]) -> None:
    namespaces.become_host(host, options.mtu)
    limit = int(options.gbit * 1e9 / 8 * options.buffer)
    namespaces.shell(f"tc qdisc add dev eth0 root tbf rate {options.gbit}gbit burst 128k limit {limit}")
    run_all(run_rank, range(host, RANKS, HOSTS), case, options, results)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES), help=str(CASES))
    parser.add_argument("--gbit", type=float, default=2, help="each NIC's rate")
    parser.add_argument("--buffer", type=float, default=0.01, help="each NIC's queue, in seconds")
    parser.add_argument("--mtu", type=int, default=1500)
    parser.add_argument("--size", type=float, default=4e6, help="a rank's tensor, in bytes")
    parser.add_argument("--compute", type=float, default=0.1, help="the pause between bursts, in seconds")
    parser.add_argument("--iterations", type=int, choices=range(1, 101), metavar="1..100", default=30)
    options = parser.parse_args()
    namespaces.become_switch()
    print("| case | bursts | median / equal share | worst / equal share | over the bound |\n" + "| --- " * 5 + "|")
    broken = 0
    for case in options.cases:
        results = FORK.SimpleQueue()
        run_all(run_host, range(HOSTS), case, options, results)
        bursts = [burst for _ in range(RANKS) for burst in results.get()]
        ratios = [took / share for took, share in bursts]
        over = sum(took > 1.5 * share + options.buffer for took, share in bursts)
        print(f"| {case} | {len(bursts)} | {statistics.median(ratios):.2f} | {max(ratios):.2f} | {over} |", flush=True)
        broken += over
    sys.exit(broken > 0)


if __name__ == "__main__":
    main()
