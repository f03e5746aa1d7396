#!/usr/bin/env python3
"""Writes random, uneven scenarios. The same seed always gives the same file.

Seeds below 1000 are for tuning. Keep those from 1000 up for the final check of a control law.
"""

import argparse
from pathlib import Path

from scaled_clusters import scaled_cluster
from true_rate_clusters import true_rate_cluster


def generate(seed: int, true_rate: bool = False) -> str:
    """The text of the scenario file for `seed`."""
    return true_rate_cluster(seed) if true_rate else scaled_cluster(seed)


def write(seed: int, folder: Path, true_rate: bool = False) -> Path:
    folder.mkdir(parents=True, exist_ok=True)
    path = folder / f"{'true-rate' if true_rate else 'generated'}-{seed}.toml"
    path.write_text(generate(seed, true_rate))
    return path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("seed", type=int, help="the first seed")
    parser.add_argument("--count", type=int, default=1, help="how many seeds in a row (default 1)")
    parser.add_argument("--true-rate", action="store_true", help="25 to 800 Gbit/s, with nothing scaled down")
    parser.add_argument("--out", type=Path, help="a folder for the files (default: standard output)")
    arguments = parser.parse_args()
    if arguments.seed < 0 or arguments.count < 1:
        parser.error("the seed must be at least 0, and --count at least 1")
    if arguments.count != 1 and not arguments.out:
        parser.error("--count needs --out")
    for seed in range(arguments.seed, arguments.seed + arguments.count):
        print(write(seed, arguments.out, arguments.true_rate) if arguments.out else generate(seed, arguments.true_rate))


if __name__ == "__main__":
    main()
