#!/usr/bin/env python3
"""Sums up the files that play.py has written on all hosts, in one line for each run.

A slowdown is an iteration over the compute time plus the link's limit, and leaves out the first half of the run.
A late call took over 1.5 times its limit for each job on a host, plus --buffer, from when its last rank began it.
"""

import argparse
import itertools
import json
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean, median
from typing import Any

from cases import JOBS_ON_A_HOST, Job, make_case

Record = dict[str, Any]


@dataclass(frozen=True)
class Call:
    """Times are in seconds."""

    job: int
    began: float  # on the median rank
    times: list[float]  # of each rank, in rising order
    limit: float
    slowdown: float  # of the iteration that it begins


def calls_of(index: int, job: Job, ranks: list[list[list[float]]], rate: float) -> list[Call]:
    steps = list(zip(*ranks, strict=False))
    starts = [median(began for began, _ in step) for step in steps]
    limit = job.limit(rate)
    return [
        Call(index, began, sorted(end - start for start, end in step), limit, (after - began) / (job.compute + limit))
        for step, (began, after) in zip(steps, itertools.pairwise(starts), strict=False)
    ]


def quantile(values: list[float], part: float) -> float:
    return sorted(values)[round(part * (len(values) - 1))]


def describe(records: list[Record], options: argparse.Namespace) -> str:
    name, _, seed = records[0]["run"].split(":")
    rate = records[0]["mbit"] * 125_000
    case = make_case(name, int(seed), records[0]["hosts"], rate, records[0]["burst"])
    ranks = [rank for record in records for rank in record["ranks"]]
    calls = [
        call
        for index, job in enumerate(case.jobs)
        if not job.foreign
        for call in calls_of(index, job, [rank["calls"] for rank in ranks if rank["job"] == index], rate)
    ]
    errors = sorted({error for rank in ranks for error in rank["errors"] if "is wrong" in error or not calls})
    settled = [call for call in calls if call.began > case.length / 2]
    if errors or not settled:
        return f"{records[0]['run']:26} failed: {errors[:3]}"
    # The rank that began last has the shortest call.
    late = [call for call in calls if call.times[0] > 1.5 * JOBS_ON_A_HOST * call.limit + options.buffer]
    slowdowns = [call.slowdown for call in settled]
    worst = max(fmean(call.slowdown for call in settled if call.job == job) for job in {call.job for call in settled})
    ends = [median(quantile(call.times, part) / call.limit for call in settled) for part in (0.5, 0.9, 1)]
    stolen = [record["stolen"] for record in records]
    line = (
        f"{records[0]['run']:26} slowdown {fmean(slowdowns):.3f}, worst job {worst:.2f}, slowest 1% "
        f"{quantile(slowdowns, 0.99):.2f}; {len(late)} of {len(calls)} late; half, 90% and all of the ranks end at "
        f"{ends[0]:.2f} {ends[1]:.2f} {ends[2]:.2f} limits, and the first call at "
        f"{calls[0].times[-1] / calls[0].limit:.2f}; cores {fmean(r['processor'] for r in records) / case.length:.2f}; "
        f"stolen {median(stolen):.0%}, at most {max(stolen):.0%}"
    )
    if not options.course:
        return line
    spans = defaultdict(list)
    for call in calls:
        spans[call.began // options.course].append(call.slowdown)
    line += "\n  course: " + " ".join(f"{fmean(spans[span]):.2f}" for span in sorted(spans))
    return line + "\n  late: " + " ".join(f"job {call.job} at {call.began:.0f} s," for call in late)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--buffer", type=float, default=0.05, help="the time of a link's buffer, in seconds")
    parser.add_argument("--course", type=float, help="add the slowdown in spans of so many seconds, and the late calls")
    parser.add_argument("folder", type=Path)
    options = parser.parse_args()
    runs = defaultdict(list)
    for path in sorted(options.folder.rglob("*.json")):
        runs[path.name.rpartition("-")[0]].append(json.loads(path.read_text()))
    for name in sorted(runs):
        print(describe(runs[name], options))


if __name__ == "__main__":
    main()
