"""`taketurns run` and `sim` on scenarios with events, judged from their records."""

import csv
import itertools
import json
import statistics
import subprocess
import tomllib
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import churn
from rig import Rig, wait_for

Figures = dict[str, Any]
# By docs/lab/audit.md: "measurably" is 1%, and nothing is left to gain where fair sharing is within 5% of the floor.
MARGIN, NOTHING_TO_GAIN = 0.01, 1.05
SPARE_SCENARIOS, SIMULATED_SEEDS = 3, 4
LONGEST_SIMULATION = 2000  # Seconds of real time. It only catches a hang.


def play(rig: Rig, engine: str, scenario: Path, out: Path, *options: object) -> Figures | None:
    """The run's figures, and whether it `trusted` its machine. None if it did not reach its end."""
    duration = float(tomllib.loads(scenario.read_text())["duration"].removesuffix("s"))
    run = rig.start([rig.program, engine, scenario, "--out", out, *options], out.with_suffix(".log"))
    wait_for(lambda: run.poll() is not None, duration + 25 if engine == "run" else LONGEST_SIMULATION)
    if not rig.expect(run.returncode == 0, f"{out.name} gave {run.returncode}"):
        return None
    with (out / "bursts.csv").open() as file:
        rows = sorted(csv.DictReader(file), key=lambda row: (row["job"], int(row["iteration"])))
    for job, group in itertools.groupby(rows, key=lambda row: row["job"]):
        bursts = list(group)
        in_order = [int(row["iteration"]) for row in bursts] == list(range(len(bursts)))
        rig.expect(in_order, f"{out.name}: {job} skips a row")
        lasted = job == churn.VISITOR or float(bursts[-1]["burst_end"]) > duration - 2
        rig.expect(lasted, f"{out.name}: {job} stopped early")
    rig.counts.update(f"{row['outcome']} bursts" for row in rows)

    judge = rig.tools.judge
    text = subprocess.check_output([judge, scenario, out]) if judge else (out / "figures.json").read_bytes()
    figures: Figures = json.loads(text)
    rig.expect(not figures["record_faults"], f"{out.name}: record faults: {figures['record_faults']}")
    rig.expect(not figures["bursts_failed_without_cause"], f"{out.name}: bursts failed without cause")
    # A starved machine makes bursts late, which says nothing about the transport.
    figures["trusted"] = engine == "sim" or trusts_its_machine(rig, out)
    rig.counts["runs too busy to judge times"] += not figures["trusted"]
    return figures


def trusts_its_machine(rig: Rig, out: Path) -> bool:
    """The run's own verdict, which can overlook other work on its cores. That is noted, to help explain a miss."""
    host = json.loads((out / "host.json").read_text())
    other_work = host["machine_busy"] - (host["worker_cores"] + host["switch_cores"]) / host["cores"]
    if other_work > 0.25:
        rig.notes.append(f"{out.name}: other work took {other_work:.0%} of the cores")
    return bool(host["trusted"])


def judge_bounds(rig: Rig, name: str, figures: Figures, bounds: Iterable[str] = ("equal_share", "replay")) -> None:
    for bound in bounds:
        over, worst = figures[f"over_{bound}_bound"], figures[f"worst_over_{bound}"]
        rig.counts[f"over the {bound} bound"] += over
        rig.expect(not (over and figures["trusted"]), f"{name}: {over} bursts over the {bound} bound, at worst {worst}")


def judge_gain(rig: Rig, name: str, ours: float, fair: float, floor: float) -> None:
    """The slowdowns count from the 50th iteration after the last churn, or sooner."""
    if fair <= NOTHING_TO_GAIN * floor and abs(ours / fair - 1) < MARGIN:
        rig.counts["nothing to gain"] += 1
    elif rig.expect(ours <= fair * (1 - MARGIN), f"{name}: NOT FASTER: {ours:.3f}, and {fair:.3f} under fair"):
        rig.counts["faster than fair"] += 1


def check(scenario: Path, rig: Rig) -> None:
    if figures := play(rig, "run", scenario, rig.folder / "run", "--seed", rig.random.randrange(1000)):
        judge_bounds(rig, scenario.stem, figures)


def check_simulated(scenario: Path, known_to_be_late: int, rig: Rig) -> None:
    """Up to `known_to_be_late` bursts of a run may miss the replay bound, as an expected failure."""
    for seed in rig.random.sample(range(1000), SIMULATED_SEEDS):
        name = f"{scenario.stem}-{seed}"
        if not (figures := play(rig, "sim", scenario, rig.folder / name, "--seed", seed)):
            continue
        if 0 < (late := figures["over_replay_bound"]) <= known_to_be_late:
            rig.notes.append(f"Expected failure: {name} has {late} late <CTestLabel>expected-failure</CTestLabel>")
            judge_bounds(rig, name, figures, ["equal_share"])
        else:
            judge_bounds(rig, name, figures)


def check_churn(engine: str, shapes: list[str], most_sharers: int, scale: int, rig: Rig) -> None:
    """Promises 3 and 4. Every shape is played at least once, and a miss does not end the search.

    Churn may leave the jobs in turns by chance, which shows nothing. A few more scenarios then make up for it.
    """
    slowdowns: defaultdict[str, list[tuple[float, float]]] = defaultdict(list)
    for number, shape in enumerate(itertools.cycle(shapes)):
        undecided = not rig.faults and not rig.counts["faster than fair"]
        if number >= len(shapes) + SPARE_SCENARIOS * undecided and not rig.has_time():
            break
        name = f"{number}-{shape.replace(' ', '-')}"
        scenario = rig.folder / f"{name}.toml"
        text, floor = churn.scenario(rig.random, shape, most_sharers, scale)
        scenario.write_text(text)
        ours = play(rig, engine, scenario, rig.folder / name)
        fair = play(rig, engine, scenario, rig.folder / f"{name}-fair", "--policy", "fair")
        if ours:
            judge_bounds(rig, name, ours)
        if ours and fair and ours["trusted"] and fair["trusted"]:
            judge_gain(rig, name, ours["slowdown"], fair["slowdown"], floor)
            slowdowns[shape].append((ours["slowdown"], fair["slowdown"]))
    for shape, pairs in slowdowns.items():
        means = [statistics.fmean(column) for column in zip(*pairs, strict=True)]
        rig.notes.append(f"{shape}, mean slowdown of {len(pairs)}: {means[0]:.3f}, and {means[1]:.3f} under fair")
    rig.expect(rig.counts["faster than fair"] > 0, "no scenario showed a gain")
