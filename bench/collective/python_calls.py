"""Times small calls of the Python interface, as real_group does for C++ and beside_gloo.py for PyTorch."""

import argparse
import os
import time
from collections.abc import Callable

import namespaces
import numpy as np
import taketurns


def run_rank(rank: int, key: taketurns.Key, options: argparse.Namespace) -> None:
    ranks = options.ranks
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[rank::ranks])
    if options.namespaces:
        namespaces.become_host(rank, 9000)
    hosts = [namespaces.address_of(each) if options.namespaces else "127.0.0.1" for each in range(ranks)]
    members = [f"{host}:{7000 + each}" for each, host in enumerate(hosts)]
    with taketurns.Group(taketurns.GroupEndpoint(key, members[rank]), rank, members) as group:

        def pass_round(data: np.ndarray) -> None:
            sending = group.send(data.copy(), (rank + 1) % ranks, wait=False)
            group.receive(data, (rank - 1) % ranks)
            sending.wait()

        calls: dict[str, tuple[Callable[[np.ndarray], object], int]] = {
            "all_reduce": (group.all_reduce, sum(range(ranks))),
            "broadcast": (lambda data: group.broadcast(data, 1), 1),
            "send": (pass_round, (rank - 1) % ranks),
        }
        for name, (call, expected) in calls.items():
            rows = np.full((options.calls + 1, options.size // 4), rank, np.int32)
            call(rows[0])
            began = time.perf_counter()
            for row in rows[1:]:
                call(row)
            took = time.perf_counter() - began
            assert (rows == expected).all(), "a wrong answer"
            if rank == 0:
                print(f"{name}: {1e3 * took / options.calls:.3f} ms", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=f"{__doc__} It needs root, and a core for each rank.")
    parser.add_argument("--ranks", type=int, default=4)
    parser.add_argument("--size", type=int, default=4000, help="in bytes")
    parser.add_argument("--calls", type=int, default=3000)
    parser.add_argument("--namespaces", action="store_true", help="give each rank a network namespace")
    options = parser.parse_args()
    namespaces.become_switch()
    namespaces.shell("ip link set lo up")
    namespaces.run_ranks_and_exit("fork", options.ranks, run_rank, taketurns.Key.generate(), options)


if __name__ == "__main__":
    main()
