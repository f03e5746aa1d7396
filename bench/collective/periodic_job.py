#!/usr/bin/env python3
"""Plays one job that computes and all-reduces by turns, and checks every answer. Start it once on each machine.

It needs what between_machines.py needs. Start several jobs side by side, each with its own MASTER_PORT and the same
--start, to see whether they take turns. Rank 0 prints the mean iteration of each half of the run.
"""

import argparse
import itertools
import statistics
import time

import torch
import torch.distributed as dist
from beside_gloo import BACKENDS


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("backend", choices=BACKENDS)
    parser.add_argument("--size", type=float, default=2e6, help="the tensor, in bytes")
    parser.add_argument("--compute", type=float, default=0.3, help="seconds from one call's end to the next's start")
    parser.add_argument("--iterations", type=int, choices=range(2, 10001), metavar="2..10000", default=40)
    parser.add_argument("--start", type=float, default=0, help="the Unix time of the first call")
    options = parser.parse_args()
    torch.set_num_threads(1)
    dist.init_process_group(options.backend)
    rank, ranks = dist.get_rank(), dist.get_world_size()
    base = (torch.arange(int(options.size) // 4) % 1021).float()
    data = base + rank
    time.sleep(max(0, options.start - time.time()))
    marks = [time.monotonic()]
    for iteration in range(options.iterations):
        dist.all_reduce(data)
        due = time.monotonic() + options.compute
        assert torch.equal(data, (base + iteration) * ranks + sum(range(ranks))), "a wrong answer"
        torch.add(base, rank + iteration + 1, out=data)
        time.sleep(max(0, due - time.monotonic()))
        marks.append(time.monotonic())
    if rank == 0:
        times, half = [1e3 * (end - start) for start, end in itertools.pairwise(marks)], options.iterations // 2
        first, second = statistics.mean(times[:half]), statistics.mean(times[half:])
        print(f"{options.backend}: {first:.0f} ms, then {second:.0f} ms; the longest took {max(times):.0f} ms")
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
