#!/usr/bin/env python3
"""Checks `taketurns trial` against run.py's jobs, which share no code with it, on the same emulated paths.

Run it as root, after building `noisy_path` and `taketurns_program`. A cell gives the mean slowdown and each run's.
It exits with 1 if two means differ by over 0.03.
"""

import argparse
import json
import multiprocessing
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from statistics import fmean

from paths import NoisyPath, parse_path
from play import NEW_NETWORK, Case, libc, make_host, start_wire, words
from run import ROOT, make_case, mean_call, measure

TRANSPORTS = ("taketurns", "cubic")
TOLERANCE = 0.03


def slowdowns_of_trial(case: Case, rounds: int, program: Path) -> list[list[float]]:
    """Its runs have about as many iterations as the case. It leaves the calling process in another namespace."""
    path = case.path
    hosts = [make_host(host, path) for host in range(path.ranks)]
    wire = start_wire(case, [cable for _, cable in hosts])
    turn = (1.2 * case.iterations + 2) * (case.compute + path.burst / 1e3)
    options = words(hosts=f"10.0.0.[1-{path.ranks}]", tcp="cubic", connections=1, jobs=case.jobs, rounds=rounds)
    options += words(size=f"{path.sum_bytes()}B", compute=f"{case.compute}s", duration=f"{2 * rounds * turn}s")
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
    return [[run["slowdown"] for run in each["rounds"]] for each in json.loads(report)["contenders"]]


def compare(path: NoisyPath, rounds: int, build: Path) -> list[tuple[list[float], list[float]]]:
    """The trial's slowdowns and run.py's, for each transport. The runs follow each other."""
    shared = make_case(path, path.jobs, TRANSPORTS[0], 1, build)
    with multiprocessing.get_context("fork").Pool(1, maxtasksperchild=1) as pool:

        def call(jobs: int, transport: str, seed: int) -> float:
            return mean_call([pool.apply(measure, [make_case(path, jobs, transport, seed, build), False])]) / 1e3

        own = pool.apply(slowdowns_of_trial, [shared, rounds, build / "taketurns"])
        ideal = shared.compute + min(call(1, transport, 1) for transport in TRANSPORTS)
        seeds = range(1, rounds + 1)
        other = [[(shared.compute + call(path.jobs, name, seed)) / ideal for seed in seeds] for name in TRANSPORTS]
    return list(zip(own, other, strict=True))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("paths", nargs="+", type=parse_path, help="as for run.py, with no TCP beside and no absences")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--build", type=Path, default=ROOT / "build", help="default: build")
    options = parser.parse_args()
    print("| path | transport | trial | run.py | difference |\n| --- | --- | --- | --- | --- |", flush=True)
    worst = 0.0
    for name, path in options.paths:
        for transport, both in zip(TRANSPORTS, compare(path, options.rounds, options.build), strict=True):
            cells = [f"{fmean(runs):.3f} ({' '.join(f'{run:.2f}' for run in runs)})" for runs in both]
            difference = fmean(both[0]) - fmean(both[1])
            worst = max(worst, abs(difference))
            print(f"| {name} | {transport} | {' | '.join(cells)} | {difference:+.3f} |", flush=True)
    return int(worst > TOLERANCE)


if __name__ == "__main__":
    sys.exit(main())
