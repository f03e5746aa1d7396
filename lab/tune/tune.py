#!/usr/bin/env python3
"""Tunes the constants of src/control/params.h in the simulator, by simultaneous-perturbation descent.

Each trial draws a case and a seed, moves all the constants one step up or down at random, and plays the case there and
at the opposite point. The difference in cost counts for or against each constant's move. Every trial has a new seed, so
nothing can be fitted to one run. Lines that begin with LAW give the result so far, as `taketurns sim --law` takes it.
"""

import argparse
import math
import os
import random
import sys
import time
from collections import defaultdict
from concurrent.futures import FIRST_COMPLETED, Future, ProcessPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean

from cases import ROOT, CaseError, default_law, play
from plan import Group, Plan, read_plan

TUNING_SEEDS = range(100, 1_000_000)  # Report with seeds below these, and with generated scenarios from 1000 up.
MAX_DIFFERENCE = 0.08  # In cost. One run that falls into another rhythm must not decide a step.
MAX_SCORE = 3  # In standard deviations.
FIRST_GAIN = 0.25  # Steps for each of those. It falls over the search.
LAST_GAIN = 0.06
AVERAGE_GAIN = 0.15

Point = dict[str, float]  # Each constant's steps from its start.


@dataclass(frozen=True)
class Trial:
    group: Group
    case: str
    direction: dict[str, int]
    laws: tuple[str, str]  # one step along the direction, and one step against it


class Search:
    def __init__(self, plan: Plan, rng: random.Random) -> None:
        self.plan = plan
        self.rng = rng
        self.point: Point = dict.fromkeys(plan.constants, 0.0)
        self.average = dict(self.point)  # The point itself wanders with the noise.
        self.slopes: dict[str, list[float]] = defaultdict(list)

    def law(self, point: Point) -> str:
        return ",".join(f"{name}={self.plan.constants[name].at(steps):.4g}" for name, steps in point.items())

    def draw_trial(self) -> Trial:
        [group] = self.rng.choices(self.plan.groups, [group.plays for group in self.plan.groups])
        direction = {name: self.rng.choice([-1, 1]) for name in group.varies}

        def moved(sign: int) -> str:
            return self.law({name: steps + sign * direction.get(name, 0) for name, steps in self.point.items()})

        case = f"{self.rng.choice(group.cases)}:s{self.rng.choice(TUNING_SEEDS)}"
        return Trial(group, case, direction, (moved(1), moved(-1)))

    def count(self, trial: Trial, costs: tuple[float, float]) -> None:
        # How often a group is played says how well its slope is known, and not how much it matters.
        difference = clamp(costs[0] - costs[1], MAX_DIFFERENCE) / trial.group.plays
        for name, sign in trial.direction.items():
            self.slopes[name].append(sign * difference)

    def step(self, gain: float) -> None:
        """Moves each constant downhill, by how sure the trials since the last step are of its slope."""
        for name, constant in self.plan.constants.items():
            slopes = self.slopes.pop(name, [])
            score = clamp(sum(slopes) / (math.hypot(*slopes) or 1), MAX_SCORE)
            self.point[name] = min(self.point[name] - gain * score, constant.max_steps())
            self.average[name] += AVERAGE_GAIN * (self.point[name] - self.average[name])


def clamp(value: float, limit: float) -> float:
    return max(-limit, min(limit, value))


def play_trial(program: Path, trial: Trial) -> tuple[float, float]:
    along, against = (trial.group.cost(play(program, trial.case, law)) for law in trial.laws)
    return along, against


def tune(search: Search, options: argparse.Namespace) -> None:
    running: dict[Future[tuple[float, float]], Trial] = {}
    began = time.monotonic()
    with ProcessPoolExecutor(options.jobs) as pool:
        for step in range(options.steps):
            costs: dict[str, list[float]] = defaultdict(list)
            for _ in range(options.trials):
                while len(running) < options.jobs:
                    trial = search.draw_trial()
                    running[pool.submit(play_trial, options.program, trial)] = trial
                done = wait(running, return_when=FIRST_COMPLETED).done.pop()
                trial = running.pop(done)
                if error := done.exception():
                    raise CaseError(f"{trial.case} failed at {' or '.join(trial.laws)}: {error}")
                search.count(trial, done.result())
                costs[trial.group.name] += done.result()
            search.step(max(LAST_GAIN, FIRST_GAIN * (1 - step / options.steps)))
            means = " ".join(f"{name}={fmean(each):.3f}" for name, each in sorted(costs.items()))
            print(f"step {step + 1} at {time.monotonic() - began:.0f} s: {means}")
            print("LAW", search.law(search.average), flush=True)


def positive(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError("it must be at least 1")
    return int(text)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("plan", type=Path, nargs="?", default=ROOT / "lab/tune/plan.toml")
    parser.add_argument("--program", type=Path, default=ROOT / "build/taketurns")
    parser.add_argument("--steps", type=positive, default=60, help="default 60")
    parser.add_argument("--trials", type=positive, default=200, help="for each step (default 200)")
    parser.add_argument("--jobs", type=positive, default=len(os.sched_getaffinity(0)), help="trials at once")
    options = parser.parse_args()
    try:
        tune(Search(read_plan(options.plan, default_law(options.program)), random.Random()), options)
    except (CaseError, OSError) as error:
        sys.exit(f"tune.py: {error}")


if __name__ == "__main__":
    main()
