#!/usr/bin/env python3
"""Checks `taketurns status` against the clocks of run.py's jobs, on its paths and under both policies.

Run it as root, after building `noisy_path` and `taketurns_program`. The truth is the time by which a job's calls exceed
those of a lone job. It exits with 1 if a twentieth of a row's figures are over 5 points off, or a verdict is wrong.
"""

import argparse
import json
import multiprocessing
import os
import subprocess
import sys
import tempfile
import threading
import time
from dataclasses import replace
from pathlib import Path
from statistics import fmean, median
from typing import Any

from paths import parse_path
from play import Call, Case, play
from run import ROOT, make_case, overlap_of

POLICIES = ("taketurns", "fair")
TOLERANCE = 0.05
FIRST_REPORT = 10  # seconds


def watch(case: Case, program: Path, folder: Path) -> tuple[list[list[Call]], list[tuple[float, Any]]]:
    """Returns each job's calls, and the reports with their times. It writes the last report's scenario."""
    reports: list[tuple[float, Any]] = []
    done = threading.Event()

    def ask() -> None:
        while not done.wait(2):
            command = [str(program), "status", str(folder), "--json", "--scenario", str(folder / "jobs.toml")]
            reports.append((time.monotonic(), json.loads(subprocess.run(command, capture_output=True).stdout)))

    folder.mkdir()
    asking = threading.Thread(target=ask)
    asking.start()
    try:
        record = play(replace(case, variables={"TAKETURNS_STATUS_DIR": str(folder)}))
    finally:
        done.set()
        asking.join()
    jobs = [
        [(fmean(began for began, _ in call), fmean(ended for _, ended in call)) for call in zip(*ranks, strict=True)]
        for ranks in record.calls
    ]
    end = min(job[-1][1] for job in jobs)
    return jobs, [(at - record.start, report) for at, report in reports if FIRST_REPORT < at - record.start < end]


def judge(case: Case, program: Path, folder: Path) -> tuple[list[float], list[bool], float]:
    """Returns the error of each figure, whether each verdict was wrong, and the mean iteration."""
    (lone,), _ = watch(replace(case, jobs=1), program, folder.with_suffix(".lone"))
    alone = median(ended - began for began, ended in lone[3:])
    jobs, reports = watch(case, program, folder)
    errors, wrong = [], []
    for now, report in reports:
        for job, said in zip(jobs, report["jobs"], strict=True):
            if not said["lost_is_known"]:
                continue
            first, last = now + said["judged_from"], now + said["judged_until"]
            call = fmean(ended - began for began, ended in job if first < (began + ended) / 2 < last)
            errors.append(said["lost_fraction"] - (call - alone) / (call + case.compute))
        overlap = overlap_of([[call for call in job if call[1] < now - 1][-6:] for job in jobs], jobs)
        whole = [meeting for meeting in report["meetings"] if len(meeting["jobs"]) == len(jobs)]
        wrong.append(not whole or (overlap > 2 / 3 if whole[0]["take_turns"] else overlap < 0.1))
    return errors, wrong, case.compute + fmean(ended - began for job in jobs for began, ended in job)


def promised_gain(program: Path, folder: Path) -> float:
    command = [str(program), "compare", "jobs.toml", "--out", "estimate"]
    subprocess.run(command, cwd=folder, capture_output=True, check=True)
    seeds = json.loads((folder / "estimate/estimate.json").read_text())["seeds"]
    return 1 - fmean(seed["adopted"] for seed in seeds) / fmean(seed["fair"] for seed in seeds)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("paths", nargs="+", type=parse_path, help="as for run.py, with no TCP beside, and iterations for over 10 s")
    add("--seeds", nargs="+", type=int, default=[1, 2, 3])
    add("--more-jobs", type=int, default=0, help="beyond those for which the path has room")
    add("--compare", action="store_true", help="also give the gain from turns, and that of the written scenario")
    add("--build", type=Path, default=ROOT / "build", help="default: build")
    add("--at-once", type=int, default=max(1, len(os.sched_getaffinity(0)) // 2), help="runs side by side")
    options = parser.parse_args()
    program, has_missed = (options.build / "taketurns").resolve(), False
    pool = multiprocessing.get_context("fork").Pool(options.at_once, maxtasksperchild=1)
    with pool, tempfile.TemporaryDirectory() as top:
        plays = {
            (name, policy, seed): pool.apply_async(
                judge,
                [
                    make_case(path, path.jobs + options.more_jobs, policy, seed, options.build),
                    program,
                    Path(top, f"{index}-{policy}-{seed}"),
                ],
            )
            for index, (name, path) in enumerate(options.paths)
            for policy in POLICIES
            for seed in options.seeds
        }
        results = {key: each.get() for key, each in plays.items()}
        for index, (name, _) in enumerate(options.paths):
            iterations = []
            for policy in POLICIES:
                runs = [results[name, policy, seed] for seed in options.seeds]
                errors, wrong = [each for run in runs for each in run[0]], [each for run in runs for each in run[1]]
                misses = sum(abs(error) > TOLERANCE for error in errors)
                has_missed |= misses > len(errors) / 20 or any(wrong)
                iterations.append(fmean(run[2] for run in runs))
                print(
                    f"{name.split(',')[0]} {policy}: {100 * min(errors):+.1f} to {100 * max(errors):+.1f} points,"
                    f" {misses} of {len(errors)} miss, {sum(wrong)} of {len(wrong)} verdicts wrong"
                )
            if options.compare:
                promised = promised_gain(program, Path(top, f"{index}-{POLICIES[0]}-{options.seeds[0]}"))
                print(f"  turns gain {1 - iterations[0] / iterations[1]:.1%}, and in the scenario {promised:.1%}")
    return int(has_missed)


if __name__ == "__main__":
    sys.exit(main())
