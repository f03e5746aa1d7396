#!/usr/bin/env python3
"""Plays a large cluster with --untuned, beside `fair` and the central order. Prints Markdown.

The runs are kept in --out, and one that is already there is not played again by the same build. For each fault, the
bystanders are the jobs that kept iterating during it. Their 99th percentile is over the iterations from the fault's
start to the next fault. They have recovered once their mean slowdown stays within 3% of what it was before any fault.
"""

import argparse
import hashlib
import json
import math
import re
import resource
import subprocess
import sys
from pathlib import Path

from large_clusters import CLUSTERS, scenario_text
from recovery import BACK_WITHIN, Outage, bystanders_of, outages, rounds_after, slowdown
from runs import Record, digest, kept, positive, read_record

CALM = 1.5  # the seconds before the first fault, which give the slowdown to recover


def output_of(command: list[str]) -> str:
    """With a last line that gives the core-seconds."""
    before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    result = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    if result.returncode != 0:
        sys.exit(f"{' '.join(command)} failed:\n{result.stdout}")
    return f"{result.stdout}{sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before:.0f}"


def number(value: float | None) -> str:
    return "none" if value is None else f"{value:.3f}"


def run_cells(folder: Path, printed: str) -> list[str]:
    figures = json.loads((folder / "figures.json").read_text())
    packets, dropped = re.findall(r"(\d+) packets in \d+ batches, (\d+) dropped", printed)[0]
    return [
        *(number(figures[name]) for name in ("whole_run_slowdown", "whole_run_worst_job_slowdown")),
        f"{int(dropped) / int(packets):.4%}",
        f"{figures['over_equal_share_bound'] + figures['bursts_failed_without_cause']} of {figures['bursts_judged']}",
        printed.splitlines()[-1],
    ]


def fault_cells(outage: Outage, first_fault: float, record: Record) -> list[str]:
    jobs = bystanders_of(outage, record)
    if not jobs:
        return ["0", "", "", ""]
    before = slowdown(each for job in jobs for each in job if first_fault - CALM < each.end < first_fault)
    since = sorted(slowdown([each]) for job in jobs for each in job if outage.start < each.end < outage.next_event)
    rounds = rounds_after(outage, jobs)
    slow = max((index + 1 for index, each in enumerate(rounds) if slowdown(each) > BACK_WITHIN * before), default=0)
    recovered = str(slow) if slow < len(rounds) else f"not in {slow}"
    return [str(len(jobs)), number(before), number(since[math.ceil(0.99 * len(since)) - 1]), recovered]


def print_table(header: list[str], rows: list[list[str]]) -> None:
    for row in [header, ["---"] * len(header), *rows]:
        print(f"| {' | '.join(row)} |")
    print()


def compare(arguments: argparse.Namespace, text: str) -> None:
    program = str(arguments.program.resolve())
    key = hashlib.sha256(f"{digest(arguments.program)} {text}".encode()).hexdigest()[:12]
    folder = arguments.out / f"{arguments.cluster}-{key}"
    scenario = folder / f"{arguments.cluster}.toml"
    faults = outages(kept(scenario, lambda: text))

    def printed_by(name: str, command: str, *options: str) -> str:
        return kept(folder / f"{name}.txt", lambda: output_of([program, command, str(scenario), *options]))

    runs, recoveries = [], []
    for policy in arguments.policies.split(","):
        if policy == "central":
            printed, _, seconds = printed_by(policy, "central", "--json").rpartition("\n")
            runs.append([policy, number(json.loads(printed)["whole_run_slowdown"]), "", "", "", seconds])
            continue
        threads = ["--threads", str(arguments.threads)] if arguments.threads else []
        printed = printed_by(policy, "sim", "--untuned", "--policy", policy, "--out", str(folder / policy), *threads)
        runs.append([policy, *run_cells(folder / policy, printed)])
        record = read_record(folder / policy)
        recoveries += [[fault.name, policy, *fault_cells(fault, faults[0].start, record)] for fault in faults]
    print_table(["policy", "whole run", "worst job", "loss", "over the bound", "core-seconds"], runs)
    if recoveries:
        print_table(["fault", "policy", "bystanders", "before", "99th percentile", "iterations to recover"], recoveries)


def main() -> None:
    build = Path(__file__).resolve().parents[2] / "build"
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cluster", choices=CLUSTERS)
    parser.add_argument("--scale", type=positive, default=1, help="divides every size and rate")
    parser.add_argument("--seed", type=positive, default=1)
    parser.add_argument("--duration", help="such as 3s, to play only the beginning")
    parser.add_argument("--policies", default="taketurns,fair,central", help="default: %(default)s")
    parser.add_argument("--threads", type=positive, help="default: all cores")
    parser.add_argument("--program", type=Path, default=build / "taketurns")
    parser.add_argument("--out", type=Path, default=build / "scale")
    parser.add_argument("--show", action="store_true", help="only print the scenario")
    arguments = parser.parse_args()
    text = scenario_text(arguments.cluster, arguments.seed, arguments.scale)
    if arguments.duration:
        text = re.sub(r"(?m)^duration = .*", lambda _: f"duration = {json.dumps(arguments.duration)}", text)
    if arguments.show:
        print(text, end="")
    elif not arguments.program.is_file():
        parser.error(f"there is no program at {arguments.program}")
    else:
        compare(arguments, text)


if __name__ == "__main__":
    main()
