#!/usr/bin/env python3
"""Sums up the files that play.py has written on all hosts, in a few lines for each run.

A slowdown is an iteration over the compute time plus the link's limit, and leaves out the first half of the run.
A late call took over 1.5 times its limit for each job on a host, plus --buffer, from when its last rank began it.
"""

import argparse
import itertools
import json
import math
from collections import defaultdict
from dataclasses import dataclass, replace
from pathlib import Path
from statistics import fmean, median
from typing import Any

from cases import Case, Job, make_case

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


def describe_health(case: Case, ranks: list[Record], is_tcp: bool) -> str:
    """A ring on TCP fails as the run ends, so only its joins count."""
    joins = [
        max(math.inf if rank["joined"] is None else rank["joined"] for rank in ranks if rank["job"] == index)
        - (job.start - case.joining)
        for index, job in enumerate(case.jobs)
    ]
    healthy = [rank for rank in ranks if not (case.jobs[rank["job"]].first_dies or case.jobs[rank["job"]].foreign)]
    errors = [] if is_tcp else [rank["errors"][0] for rank in healthy if rank["errors"]]
    wrong = sum("is wrong" in error for rank in ranks for error in rank["errors"])
    return (
        f"half and all of the jobs join in {median(joins):.1f} and {max(joins):.1f} s; {wrong} wrong sums; "
        f"{len(errors)} healthy ranks failed {errors[:2] or ''}"
    )


def describe_hosts(case: Case, records: list[Record]) -> str:
    halves = [record["second_half"] for record in records]
    stolen = [half["stolen"] / half["all"] for half in halves]
    busy = median(1 - (half["idle"] + half["disk"] + half["stolen"]) / half["all"] for half in halves)
    sending = median(half["sent"] for half in halves) / (case.length / 2) / (records[0]["mbit"] * 125_000)
    seconds = sum(len(job.hosts) * (min(job.end, case.length) - job.start + case.joining) for job in case.jobs)
    return (
        f"the median host sends {sending:.0%} of the time, and its cores are {busy:.0%} busy and "
        f"{median(half['disk'] / half['all'] for half in halves):.0%} on disk; stolen {median(stolen):.0%}, at most "
        f"{max(stolen):.0%}; a rank uses {sum(r['processor'] for r in records) / seconds:.3f} cores, and sleeps "
        f"{sum(r['sleeps'] for r in records) / seconds:.0f} times a second"
    )


def describe_calls(case: Case, calls: list[Call], rate: float, options: argparse.Namespace) -> list[str]:
    settled = [call for call in calls if call.began > case.length / 2]
    if not settled:
        return ["no call began in the second half"]

    def is_late(call: Call) -> bool:
        shared = case.jobs_on_a_host * replace(case.jobs[call.job], nic=math.inf).limit(rate)
        return call.times[0] > 1.5 * max(shared, call.limit) + options.buffer  # The rank that began last is quickest.

    first, late = calls[0], [*filter(is_late, calls)]
    slowdowns = [call.slowdown for call in settled]
    worst = max(fmean(call.slowdown for call in settled if call.job == job) for job in {call.job for call in settled})
    ends = [median(quantile(call.times, part) / call.limit for call in settled) for part in (0.5, 0.9, 1)]
    lines = [
        f"slowdown {fmean(slowdowns):.3f}, worst job {worst:.2f}, slowest 1% {quantile(slowdowns, 0.99):.2f}; "
        f"{len(late)} of {len(calls)} late; half, 90% and all of the ranks end at {ends[0]:.2f} {ends[1]:.2f} "
        f"{ends[2]:.2f} limits of {first.limit:.3f} s, and the first call at {first.times[-1] / first.limit:.2f}"
    ]
    if options.course:
        spans = defaultdict(list)
        for call in calls:
            spans[call.began // options.course].append(call)
        for name, figure in (
            ("slowdown", lambda some: f"{fmean(call.slowdown for call in some):.2f}"),
            ("jobs that call", lambda some: str(len({call.job for call in some}))),
            ("late", lambda some: str(sum(map(is_late, some)))),
        ):
            lines.append(f"{name} by span: " + " ".join(figure(spans[span]) for span in sorted(spans)))
    return lines


def describe(records: list[Record], options: argparse.Namespace) -> str:
    name, transport, seed = records[0]["run"].split(":")
    rate = records[0]["mbit"] * 125_000
    case = make_case(name, int(seed), records[0]["hosts"], rate, records[0]["burst"])
    ranks = [rank for record in records for rank in record["ranks"]]
    calls = [
        call
        for index, job in enumerate(case.jobs)
        if not job.foreign
        for call in calls_of(index, job, [rank["calls"] for rank in ranks if rank["job"] == index], rate)
    ]
    health = describe_health(case, ranks, transport in ("cubic", "bbr"))
    return "\n  ".join(
        [records[0]["run"], health, *describe_calls(case, calls, rate, options), describe_hosts(case, records)]
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--buffer", type=float, default=0.05, help="the time of a link's buffer, in seconds")
    parser.add_argument("--course", type=float, help="add figures for spans of so many seconds")
    parser.add_argument("folder", type=Path)
    options = parser.parse_args()
    runs = defaultdict(list)
    for path in sorted(options.folder.rglob("*.json")):
        runs[path.name.rpartition("-")[0]].append(json.loads(path.read_text()))
    for name in sorted(runs):
        print(describe(runs[name], options))


if __name__ == "__main__":
    main()
