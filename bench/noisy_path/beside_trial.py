#!/usr/bin/env python3
"""Checks `taketurns trial` against run.py's jobs, which share no code with it, on its paths.

Run it as root, after building `noisy_path` and `taketurns_program`. Each run gives a slowdown.
It exits with 1 if their means differ by over 0.03. Single runs of TCP differ by far more, so it needs many.
"""

import argparse
import json
import math
import multiprocessing
import os
import subprocess
import sys
import tempfile
from collections.abc import Callable
from multiprocessing.pool import Pool
from pathlib import Path
from statistics import fmean, stdev

from paths import NoisyPath, parse_path
from play import NEW_NETWORK, Case, libc, make_host, start_wire, words
from run import ROOT, make_case, mean_call, measure

TRANSPORTS = ("taketurns", "cubic")
TOLERANCE = 0.03


def slowdowns_of_trial(case: Case, program: Path) -> list[float]:
    """Its runs have about as many iterations as the case. It leaves the calling process in another namespace."""
    path = case.path
    hosts = [make_host(host, path) for host in range(path.ranks)]
    wire = start_wire(case, [cable for _, cable in hosts])
    turn = (1.2 * case.iterations + 2) * (case.compute + path.burst / 1e3)
    options = words(hosts=f"10.0.0.[1-{path.ranks}]", tcp="cubic", connections=1, jobs=case.jobs, rounds=1)
    options += words(size=f"{path.sum_bytes()}B", compute=f"{case.compute}s", duration=f"{2 * turn}s")
    with tempfile.TemporaryDirectory() as folder:
        variables = os.environ | {"TAKETURNS_INTERFACE": "eth0", "XDG_CONFIG_HOME": folder}
        trials = []
        for space, _ in hosts:
            libc.setns(space, NEW_NETWORK)
            command = [str(program), "trial", "--json", *options]
            trials.append(subprocess.Popen(command, env=variables, stdout=subprocess.PIPE, stderr=subprocess.PIPE))
        (report, errors), *_ = [trial.communicate() for trial in trials]
    wire.communicate()
    if not report:
        raise OSError(errors.decode())
    return [each["slowdown"] for each in json.loads(report)["contenders"]]


def start(pool: Pool, path: NoisyPath, seed: int, build: Path) -> Callable[[], tuple[list[float], list[float]]]:
    """The result waits for the trial's slowdown on each transport, and for run.py's."""
    shared = make_case(path, path.jobs, TRANSPORTS[0], seed, build)
    trial = pool.apply_async(slowdowns_of_trial, [shared, build / "taketurns"])
    plays = [
        [pool.apply_async(measure, [make_case(path, jobs, transport, seed, build), False]) for transport in TRANSPORTS]
        for jobs in (path.jobs, 1)
    ]

    def result() -> tuple[list[float], list[float]]:
        sharing, alone = ([shared.compute + mean_call([play.get()]) / 1e3 for play in some] for some in plays)
        return trial.get(), [iteration / min(alone) for iteration in sharing]

    return result


def agrees(title: str, own: list[float], other: list[float]) -> bool:
    difference = fmean(own) - fmean(other)
    error = math.hypot(stdev(own), stdev(other)) / math.sqrt(len(own))
    print(f"{title}: {difference:+.3f}, standard error {error:.3f}")
    for label, values in ("trial", own), ("run.py", other):
        print(f"  {label} {fmean(values):.3f}:", *(f"{value:.2f}" for value in values), flush=True)
    return abs(difference) <= TOLERANCE


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("paths", nargs="+", type=parse_path, help="as for run.py, with no TCP beside and no absences")
    add("--runs", type=int, choices=range(2, 101), metavar="2..100", default=24)
    add("--first-seed", type=int, default=1)
    add("--build", type=Path, default=ROOT / "build", help="default: build")
    add("--at-once", type=int, default=max(1, len(os.sched_getaffinity(0)) * 3 // 4), help="runs side by side")
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.runs)
    verdicts = []
    with multiprocessing.get_context("fork").Pool(options.at_once, maxtasksperchild=1) as pool:
        started = {name: [start(pool, path, seed, options.build) for seed in seeds] for name, path in options.paths}
        for name, results in started.items():
            runs = [result() for result in results]
            for index, transport in enumerate(TRANSPORTS):
                verdicts.append(
                    agrees(f"{name}, {transport}", *([run[side][index] for run in runs] for side in (0, 1)))
                )
    return 0 if all(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main())
