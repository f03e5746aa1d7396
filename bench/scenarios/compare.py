#!/usr/bin/env python3
"""Compares the policies in the simulator, and prints Markdown. Exits 1 if it lists a miss.

table [SCENARIO...]    every policy on the shipped scenarios, with and without random starts
guests [SCENARIO...]   how jobs that keep the fair policy fare among ours
generated              ours against fair on random scenarios
recovery [SCENARIO...] the bystanders of each outage, after its repair (default: relaunch and outages)
drift [SCENARIO...]    the first and last fifth of a long run (default: tight-gap and mesh-200)
cases PATTERN...       ours and fair on cases such as 'rack-ecmp:untuned:s{1..3}', which lab/tune/cases.py explains
robustness [SCENARIO...] unscaled, with loss, clock drift, a halved link and exact ties (default: three small ones)
"""

import argparse
import math
import os
import sys
from collections.abc import Iterable, Iterator
from dataclasses import replace
from pathlib import Path
from statistics import fmean, median

from generate import generate
from impairments import impairments
from recovery import outages, recovery_from, slowdown_of_part
from runs import OURS, Figures, Run, Simulator, positive
from variants import GUEST, alone, lasting, with_guests

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "lab/tune"))

from cases import CaseError, expand, prepare  # noqa: E402

TARGETS = {
    "two-jobs": 1.04,
    "four-jobs": 1.03,
    "tight-gap": 1.03,
    "three-bottlenecks": 1.04,
    "relaunch": 1.03,
    "outages": 1.03,
    "rack-scale": 1.04,
    "larchmont": 1.04,
    "overload": 1.99,
    "mice-and-elephants": 1.11,
    "mixed-cluster": 1.15,
    "mesh-200": 1.27,
    "larchmont-fragmented": 1.36,
}
MAX_SETTLING_ITERATIONS = 10
MAX_ORDER_SWAPS = 0.05
MAX_OVER_FAIR = 1.01
MAX_JOB_OVER_FAIR = 1.10
MIN_GAIN = 0.01  # a smaller one counts as none
MAX_RECOVERY_ITERATIONS = 5
DRIFT_ITERATIONS = {"tight-gap": 2000, "mesh-200": 1000}
MAX_DRIFT = 1.01


def print_table(header: list[str], rows: Iterable[list[str]]) -> None:
    for row in [header, ["---"] * len(header), *rows]:
        print(f"| {' | '.join(row)} |")
    print()


def spread(values: list[float]) -> str:
    return f"{fmean(values):.3f} ({min(values):.3f}-{max(values):.3f})"


def column(runs: Iterable[Figures], key: str) -> list[float]:
    return [figures[key] for figures in runs]


def worst_job_over(ours: list[Figures], fair: list[Figures], prefix: str = "") -> float:
    """Compares each job's mean over the runs, since one run of fair sharing depends much on luck."""
    jobs = set.intersection(*(set(figures["job_slowdowns"]) for figures in fair))

    def mean(runs: list[Figures], job: str) -> float:
        # A job that is starved has too few iterations for a figure.
        return fmean(float(figures["job_slowdowns"].get(job, "inf")) for figures in runs)

    return max((mean(ours, job) / mean(fair, job) for job in jobs if job.startswith(prefix)), default=0)


def broken_promises(runs: list[Figures]) -> Iterator[str]:
    for form in ("replay", "equal_share"):
        if over := sum(column(runs, f"over_{form}_bound")):
            worst, judged = max(column(runs, f"worst_over_{form}")), sum(column(runs, "bursts_judged"))
            yield f"{over} of {judged} bursts over the {form.replace('_', '-')} bound, the worst at {worst:.2f}"
    if failed := sum(column(runs, "bursts_failed_without_cause")):
        yield f"{failed} bursts failed"
    yield from (fault for figures in runs for fault in figures["record_faults"])


def seeded_runs(name: str, text: str, arguments: argparse.Namespace, random_starts: bool) -> list[Run]:
    return [Run(name, text, OURS, seed, random_starts) for seed in range(1, arguments.seeds + 1)]


def read_scenarios(arguments: argparse.Namespace, default: Iterable[str] = TARGETS) -> dict[str, str]:
    names = arguments.scenario or default
    paths = [ROOT / "scenarios" / f"{name}.toml" if name in TARGETS else Path(name) for name in names]
    return {path.stem: path.read_text(encoding="utf-8-sig") for path in paths}


def table(simulator: Simulator, arguments: argparse.Namespace) -> list[str]:
    scenarios = read_scenarios(arguments)
    policies = [OURS, "fair", *([] if arguments.no_mltcp else ["mltcp"])]
    cases = {
        name + (", random starts" if random_starts else ""): seeded_runs(name, text, arguments, random_starts)
        for name, text in scenarios.items()
        for random_starts in (False, True)
    }
    lone = {(name, policy): Run(name, alone(text), policy) for name, text in scenarios.items() for policy in policies}
    wanted = [replace(run, policy=policy) for runs in cases.values() for run in runs for policy in policies]
    played = simulator.play_all([*wanted, *lone.values()])

    slowdowns, details, misses, no_gain = [], [], [], []
    for case, runs in cases.items():
        name = runs[0].name
        results = {policy: [played[replace(run, policy=policy)] for run in runs] for policy in policies}
        means = {policy: fmean(column(results[policy], "slowdown")) for policy in policies}
        lost = [
            fmean(column(results[policy], "slowdown_from_iteration_5")) - played[lone[name, policy]]["slowdown"]
            for policy in policies
        ]
        spreads = [spread(column(results[policy], "slowdown")) for policy in policies]
        slowdowns.append([case, *spreads, " / ".join(f"{time:.3f}" for time in lost)])

        ours = results[OURS]
        settled = median(float("inf") if each is None else each for each in column(ours, "steady_after"))
        swaps, job = fmean(column(ours, "order_swaps")), worst_job_over(ours, results["fair"])
        p99 = " / ".join(f"{fmean(column(results[policy], 'p99_slowdown')):.2f}" for policy in policies)
        bounds = [f"{max(column(ours, f'worst_over_{form}')):.2f}" for form in ("replay", "equal_share")]
        details.append([case, p99, f"{settled:g}", f"{swaps:.1%}", *bounds, f"{job:.2f}"])

        limits = [
            ("slowdown", means[OURS], TARGETS.get(name, float("inf"))),
            ("slowdown over fair's", means[OURS] / means["fair"], MAX_OVER_FAIR),
            ("iterations to settle", settled, MAX_SETTLING_ITERATIONS),
            ("order swaps", swaps, MAX_ORDER_SWAPS),
            ("worst job over fair", job, MAX_JOB_OVER_FAIR),
        ]
        misses += [f"{case}: {what} {value:.4g}, above {limit}" for what, value, limit in limits if value > limit]
        misses += [f"{case}: {broken}" for broken in broken_promises(ours)]
        no_gain += [f"{case} ({other})" for other in policies[1:] if means[OURS] > means[other] - MIN_GAIN]

    each = " / ".join(policies)
    print(f"Slowdown: the mean and range of {arguments.seeds} seeds.\n")
    print_table(["scenario", *policies, f"time lost: {each}"], slowdowns)
    header = ["steady after", "order swaps", "worst over replay", "worst over equal share", "worst job over fair"]
    print_table(["scenario", f"99th percentile: {each}", *header], details)
    print(f"A gain of under {MIN_GAIN}: {'; '.join(no_gain) or 'nowhere'}.\n")
    return misses


def guests(simulator: Simulator, arguments: argparse.Namespace) -> list[str]:
    cases = {
        f"{name}, one job in {every}": [
            run for starts in (False, True) for run in seeded_runs(name, with_guests(text, every), arguments, starts)
        ]
        for name, text in read_scenarios(arguments).items()
        for every in (2, 4)
    }
    played = simulator.play_all(
        replace(run, policy=p) for runs in cases.values() for run in runs for p in (OURS, "fair")
    )
    rows, misses = [], []
    for case, runs in cases.items():
        mixed, fair = [played[run] for run in runs], [played[replace(run, policy="fair")] for run in runs]
        guest, replay = worst_job_over(mixed, fair, GUEST), max(column(mixed, "worst_over_replay"))
        slowdowns = [f"{fmean(column(results, 'slowdown')):.3f}" for results in (mixed, fair)]
        rows.append([case, *slowdowns, f"{guest:.2f}", f"{replay:.2f}"])
        if guest > MAX_JOB_OVER_FAIR:
            misses.append(f"{case}: a guest takes {guest:.2f} times as long as when all jobs share fairly")
        misses += [f"{case}: {broken}" for broken in broken_promises(mixed)]
    print_table(["guests", "slowdown", "all fair", "worst guest over all fair", "our worst over replay"], rows)
    return misses


def generated(simulator: Simulator, arguments: argparse.Namespace) -> list[str]:
    seeds = range(arguments.first, arguments.first + arguments.count)
    runs = [Run(f"generated-{seed}", generate(seed)) for seed in seeds]
    played = simulator.play_all([*runs, *(replace(run, policy="fair") for run in runs)])
    ours = {run.name: played[run] for run in runs}
    fair = {run.name: played[replace(run, policy="fair")] for run in runs}
    ratios = {name: ours[name]["slowdown"] / fair[name]["slowdown"] for name in ours}

    def summary(policy: str, results: list[Figures]) -> list[str]:
        row = [policy, *(f"{fmean(column(results, key)):.3f}" for key in ("slowdown", "p99_slowdown"))]
        for form in ("replay", "equal_share"):
            over = column(results, f"over_{form}_bound")
            row.append(f"{sum(over)} in {sum(map(bool, over))} scenarios")
        return [*row, str(sum(column(results, "bursts_judged")))]

    print(f"Seeds {seeds[0]} to {seeds[-1]}. Our slowdown over fair's: {spread(list(ratios.values()))}.")
    print(f"It is no lower in {sum(ratio >= 1 for ratio in ratios.values())} scenarios.\n")
    header = ["policy", "slowdown", "99th percentile", "over the replay bound", "over the equal-share bound", "bursts"]
    print_table(header, [summary(OURS, list(ours.values())), summary("fair", list(fair.values()))])
    worst_first = sorted(ours, key=lambda name: -ours[name]["worst_over_replay"])
    return [f"{name}: {broken}" for name in worst_first for broken in broken_promises([ours[name]])] + [
        f"{name}: slowdown {ours[name]['slowdown']:.3f}, and {fair[name]['slowdown']:.3f} under fair"
        for name in sorted(ratios, key=lambda name: -ratios[name])
        if ratios[name] > MAX_OVER_FAIR
    ]


def pooled(results: list[Figures]) -> list[str]:
    """One row for several runs. A run lacks the steady-state figures if it ends soon after its last change."""

    def known(key: str) -> list[float]:
        return [figures[key] for figures in results if figures.get(key) is not None] or [math.nan]

    row = [str(len(results)), spread(known("slowdown")), f"{fmean(known('whole_run_slowdown')):.3f}"]
    row += [f"{fmean(known('p99_slowdown')):.2f}", f"{min(known('steady_after'))}-{max(known('steady_after'))}"]
    row += [f"{fmean(known('order_swaps')):.1%}", str(sum(known("bursts_judged")))]
    for form in ("equal_share", "replay"):
        over, worst = known(f"over_{form}_bound"), max(known(f"worst_over_{form}"))
        row.append(f"{sum(over)} in {sum(map(bool, over))} runs, worst {worst:.2f}")
    return row


def named_cases(simulator: Simulator, arguments: argparse.Namespace) -> list[str]:
    if not arguments.scenario:
        raise ValueError("cases needs a pattern, such as 'four-jobs:s{1..3}'")
    paths = () if arguments.paths is None else ("--paths", str(arguments.paths))
    groups: dict[str, list[Run]] = {}
    for pattern in arguments.scenario:
        prepared = {name: prepare(name) for name in expand(pattern)}
        runs = [Run(name, case.text, other_options=(*case.options, *paths)) for name, case in prepared.items()]
        groups[pattern] = runs
        within_capacity = [run for run in runs if not simulator.is_overloaded(run)]
        if 0 < len(within_capacity) < len(runs):
            groups[f"{pattern}, not overloaded"] = within_capacity
    policies, ours = (OURS, "fair"), dict.fromkeys(run for runs in groups.values() for run in runs)
    played = simulator.play_all(replace(run, policy=policy) for run in ours for policy in policies)
    rows = [
        [name, policy, *pooled([played[replace(run, policy=policy)] for run in runs])]
        for name, runs in groups.items()
        for policy in policies
    ]
    header = ["cases", "policy", "runs", "slowdown", "whole run", "99th percentile", "steady after", "order swaps"]
    print_table([*header, "bursts", "over the equal-share bound", "over the replay bound"], rows)
    return [f"{run.name}: {broken}" for run in ours for broken in broken_promises([played[run]])]


def recovery(simulator: Simulator, arguments: argparse.Namespace) -> list[str]:
    rows, misses = [], []
    for name, text in read_scenarios(arguments, ["relaunch", "outages"]).items():
        runs = seeded_runs(name, text, arguments, random_starts=False)
        records = [[simulator.record(replace(run, policy=policy)) for run in runs] for policy in (OURS, "fair")]
        for outage in outages(text):
            case = f"{name}, {outage.name}"
            ours, fair = ([found for record in each if (found := recovery_from(outage, record))] for each in records)
            if not ours or not fair:
                rows.append([case, "0", *"----"])
                continue
            worst = [[found.worst_iteration for found in each] for each in (ours, fair)]
            back = [[found.back_after for found in each] for each in (ours, fair)]
            listed = (", ".join(f"{count:g}" for count in counts) for counts in back)
            rows.append([case, str(ours[0].bystanders), *map(spread, worst), *listed])
            if fmean(worst[0]) > fmean(worst[1]):
                misses.append(f"{case}: worst iteration {fmean(worst[0]):.3f}, and {fmean(worst[1]):.3f} under fair")
            if median(back[0]) > MAX_RECOVERY_ITERATIONS:
                misses.append(f"{case}: back after {median(back[0]):g} iterations, above {MAX_RECOVERY_ITERATIONS}")
    print(f"Over {arguments.seeds} seeds. Each policy comes back to within 3% of its own steady slowdown.\n")
    print_table(["outage", "bystanders", "worst iteration", "under fair", "iterations until back", "under fair"], rows)
    return misses


def drift(simulator: Simulator, arguments: argparse.Namespace) -> list[str]:
    rows, misses = [], []
    for name, text in read_scenarios(arguments, DRIFT_ITERATIONS).items():
        short_run = simulator.record(Run(name, lasting(text, 3)))
        period = max(each.alone for job in short_run.values() for each in job) * TARGETS.get(name, 1)
        wanted = arguments.iterations or DRIFT_ITERATIONS.get(name, 1000)
        jobs = simulator.record(Run(name, lasting(text, wanted * period))).values()
        first, last = (slowdown_of_part(jobs, part, 5) for part in (0, 4))
        rows.append([name, f"{median(map(len, jobs)):.0f}", f"{first:.3f}", f"{last:.3f}"])
        if last > MAX_DRIFT * first:
            misses.append(f"{name}: the slowdown drifts from {first:.3f} to {last:.3f}")
    print_table(["scenario", "iterations of the median job", "slowdown of the first fifth", "of the last"], rows)
    return misses


def robustness(simulator: Simulator, arguments: argparse.Namespace) -> list[str]:
    scenarios = read_scenarios(arguments, ["four-jobs", "three-bottlenecks", "rack-scale"])
    cases = {
        (name, impairment): seeded_runs(name, impairment.text, arguments, random_starts=False)
        for name, text in scenarios.items()
        for impairment in impairments(text)
    }
    as_fair = {
        run: replace(run, policy="fair")
        for (name, impairment), runs in cases.items()
        for run in runs
        if impairment.cost is None or name not in TARGETS
    }
    played = simulator.play_all([*(run for runs in cases.values() for run in runs), *as_fair.values()])
    rows, misses = [], []
    for (name, impairment), runs in cases.items():
        case, ours = f"{name}, {impairment.name}", [played[run] for run in runs]
        if runs[0] in as_fair:
            limit = MAX_OVER_FAIR * fmean(played[as_fair[run]]["slowdown"] for run in runs)
        else:
            limit = TARGETS[name] + (impairment.cost or 0)
        slowdowns = column(ours, "slowdown")
        rows.append([case, spread(slowdowns), f"{limit:.3f}", f"{max(column(ours, 'worst_over_replay')):.2f}"])
        if fmean(slowdowns) > limit:
            misses.append(f"{case}: slowdown {fmean(slowdowns):.3f}, above {limit:.3f}")
        misses += [f"{case}: {broken}" for broken in broken_promises(ours)]
    print_table(["case", "slowdown", "limit", "worst over replay"], rows)
    return misses


def main() -> int:
    modes = {mode.__name__: mode for mode in (table, guests, generated, recovery, drift, robustness)}
    modes["cases"] = named_cases
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("mode", nargs="?", choices=modes, default="table")
    parser.add_argument("scenario", nargs="*", help="a shipped scenario's name, or a file (default: all shipped)")
    parser.add_argument("--seeds", type=positive, default=3, help="runs of each scenario (default 3)")
    parser.add_argument("--no-mltcp", action="store_true", help="leave that baseline out of the table")
    parser.add_argument("--paths", type=positive, help="source ports for each flow of the cases (default 32)")
    parser.add_argument("--first", type=int, default=0, help="the first generated scenario's seed (default 0)")
    parser.add_argument("--count", type=positive, default=200, help="how many to generate (default 200)")
    parser.add_argument("--iterations", type=positive, help="about how long a drift run is (default 1000 or 2000)")
    parser.add_argument("--program", type=Path, default=ROOT / "build/taketurns", help="default: build/taketurns")
    parser.add_argument("--baseline-program", type=Path, help="another build for the baselines, so they stay cached")
    parser.add_argument("--cache", type=Path, default=ROOT / "build/compare", help="default: build/compare")
    parser.add_argument("--jobs", type=positive, default=len(os.sched_getaffinity(0)), help="simulations at once")
    arguments = parser.parse_intermixed_args()
    programs = (arguments.program.resolve(), (arguments.baseline_program or arguments.program).resolve())
    try:
        misses = modes[arguments.mode](Simulator(*programs, arguments.cache, arguments.jobs), arguments)
    except (CaseError, OSError, RuntimeError, ValueError) as error:
        parser.exit(2, f"compare: {error}\n")
    except KeyError as error:
        parser.exit(2, f"compare: a run gave no {error}. It needs ten iterations after the scenario's last change.\n")
    print("\n".join(["Misses:\n", *(f"- {miss}" for miss in misses)]) if misses else "No misses.")
    return 1 if misses else 0


if __name__ == "__main__":
    sys.exit(main())
