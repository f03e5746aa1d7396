#!/usr/bin/env python3
"""Prints how many iterations the jobs of a run took, after each fault, to come back within 3% of their slowdown before.

Events that overlap in time count as one fault. The jobs that an event names are left out of its row, so that the row is
about the bystanders. The slowdown before is the mean over the second before the first fault. FOLDER must hold the
whole run's bursts.csv, which `taketurns report` writes into the first host's folder.
"""

import argparse
import csv
import dataclasses
import math
import statistics
import tomllib
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple


class Iteration(NamedTuple):
    job: str
    start: float
    end: float
    slowdown: float


@dataclasses.dataclass
class Fault:
    began: float
    ended: float
    jobs: set[str]


def read_iterations(folder: Path) -> list[Iteration]:
    iterations = []
    with (folder / "bursts.csv").open() as file:
        for row in csv.DictReader(file):
            start, end = float(row["compute_start"]), float(row["burst_end"])
            iterations.append(Iteration(row["job"], start, end, (end - start) / float(row["alone"])))
    return iterations


def read_faults(folder: Path) -> list[Fault]:
    """The events' times must be given in seconds, as larchmont.py and list_outages.py write them."""
    each = []
    for event in tomllib.loads((folder / "scenario.toml").read_text()).get("event", []):
        began, lasted = (float(event[key].removesuffix("s")) for key in ("at", "for"))
        each.append(Fault(began, began + lasted, set(event.get("jobs", []))))
    faults: list[Fault] = []
    for fault in sorted(each, key=lambda fault: fault.began):
        if faults and fault.began <= faults[-1].ended:
            faults[-1].ended = max(faults[-1].ended, fault.ended)
            faults[-1].jobs |= fault.jobs
        else:
            faults.append(fault)
    return faults


def describe_recovery(folder: Path) -> str:
    iterations, faults = read_iterations(folder), read_faults(folder)
    if not faults:
        return "The scenario lists no fault."
    before = statistics.fmean(one.slowdown for one in iterations if faults[0].began - 1 < one.end < faults[0].began)
    lines = [f"slowdown before the faults: {before:.3f}"]
    for fault, until in zip(faults, [*(fault.began for fault in faults[1:]), math.inf], strict=True):
        by_job = defaultdict(list)
        for one in iterations:
            if fault.ended < one.start and one.end < until and one.job not in fault.jobs:
                by_job[one.job].append(one.slowdown)
        means = [statistics.fmean(nth) for nth in zip(*by_job.values(), strict=False)]
        back = next((number for number in range(len(means)) if max(means[number:]) <= 1.03 * before), None)
        lines.append(
            f"{fault.began:.2f} s to {fault.ended:.2f} s: {len(by_job)} jobs,"
            f" {'not back' if back is None else f'back after {back}'} of {len(means)} iterations:"
            f" {' '.join(f'{mean:.3f}' for mean in means)}"
        )
    return "\n".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path, metavar="FOLDER")
    print(describe_recovery(parser.parse_args().folder))


if __name__ == "__main__":
    main()
