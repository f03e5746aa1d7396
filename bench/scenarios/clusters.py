#!/usr/bin/env python3
"""Plays generated clusters at true rates, with --untuned, beside `fair` and the central order. Prints Markdown.

The slowdowns are those of the whole run. A law meets the target on a cluster if it is within 0.03 of the central order,
loses under 0.1% of packets, has no burst over the bound, is no slower than `fair`, and slows no job 10% beside `fair`.
"""

import argparse
import json
import math
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean

from generate import generate
from runs import Run
from trials import Outcome, make_parser, parse_law, play, run_command

FAIR = parse_law("fair")
MAX_ABOVE_CENTRAL = 0.03
MAX_LOSS = 0.001
MAX_JOB_OVER_FAIR = 1.1

HEADER = [
    "cluster",
    "law",
    "whole run",
    "central order",
    "loss",
    "over the bound",
    "worst job",
    "worst job over fair",
    "misses",
]


@dataclass(frozen=True)
class Result:
    """One law on one cluster."""

    outcome: Outcome
    fair: Outcome
    central: float

    def figure(self, name: str) -> float:
        """A run that is too slow to have a whole-run slowdown counts as infinitely slow."""
        value = self.outcome.figures[name]
        return math.inf if value is None else float(value)

    def worst_job_over_fair(self) -> float:
        ours, fair = (each.figures["whole_run_job_slowdowns"] for each in (self.outcome, self.fair))
        return float(max(((ours[job] or math.inf) / fair[job] for job in fair if fair[job]), default=math.nan))

    def misses(self) -> list[str]:
        slowdown = self.figure("whole_run_slowdown")
        targets = {
            "central": slowdown <= self.central + MAX_ABOVE_CENTRAL,
            "loss": self.outcome.loss < MAX_LOSS,
            "bound": self.figure("over_equal_share_bound") + self.figure("bursts_failed_without_cause") == 0,
            "fair": slowdown <= (self.fair.figures["whole_run_slowdown"] or math.inf),
            "job": not self.worst_job_over_fair() >= MAX_JOB_OVER_FAIR,
        }
        return [name for name, is_met in targets.items() if not is_met]


def central_order(program: Path, case: Run) -> float:
    command = [str(program.resolve()), "central", "/dev/stdin", "--json"]
    result = subprocess.run(command, input=case.text, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise RuntimeError(f"the central order failed on {case.name}:\n{result.stderr}")
    return float(json.loads(result.stdout)["whole_run_slowdown"])


def cells(results: list[Result]) -> list[str]:
    def column(name: str) -> list[float]:
        return [result.figure(name) for result in results]

    return [
        f"{fmean(column('whole_run_slowdown')):.3f}",
        f"{fmean(result.central for result in results):.3f}",
        f"{fmean(result.outcome.loss for result in results):.2%}",
        f"{sum(column('over_equal_share_bound')):.0f} of {sum(column('bursts_judged')):.0f}",
        f"{max(column('whole_run_worst_job_slowdown')):.2f}",
        f"{max(result.worst_job_over_fair() for result in results):.2f}",
    ]


def print_row(row: list[str]) -> None:
    print(f"| {' | '.join(row)} |", flush=True)


def compare(arguments: argparse.Namespace, pool: ThreadPoolExecutor) -> None:
    laws = [*dict.fromkeys([*arguments.laws, FAIR])]
    cases = [
        Run(f"cluster-{seed}", generate(seed, true_rate=not arguments.scaled), seed=seed, other_options=("--untuned",))
        for seed in arguments.seeds
    ]
    pending = [
        (
            pool.submit(central_order, arguments.program, case),
            {law: pool.submit(play, arguments, law, case) for law in laws},
        )
        for case in cases
    ]
    print_row(HEADER)
    print_row(["---"] * len(HEADER))
    results: list[list[Result]] = [[] for _ in laws]
    for case, (central, plays) in zip(cases, pending, strict=True):
        title = f"{case.seed}: {case.text.splitlines()[0].removeprefix('# ')}"
        for law, own in zip(laws, results, strict=True):
            own.append(Result(plays[law].result(), plays[FAIR].result(), central.result()))
            print_row(
                [title if law == laws[0] else "", law.name, *cells(own[-1:]), ", ".join(own[-1].misses()) or "none"]
            )
    for law, own in zip(laws, results, strict=True):
        missed = f"on {sum(bool(result.misses()) for result in own)} of {len(own)}"
        print_row(["all" if law == laws[0] else "", law.name, *cells(own), missed])


if __name__ == "__main__":
    parser = make_parser(__doc__, ["taketurns"])
    parser.add_argument(
        "--scaled", action="store_true", help="the generator's scaled clusters instead, which are quick"
    )
    run_command(parser, compare)
