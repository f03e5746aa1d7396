"""Plays scenarios in `taketurns sim`, many at once, and returns their figures or their records."""

import argparse
import csv
import hashlib
import json
import re
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Any

OURS = "taketurns"

Figures = dict[str, Any]  # as in a run's figures.json


@dataclass(frozen=True)
class Run:
    name: str
    text: str  # of the scenario file
    policy: str = OURS
    seed: int | None = None
    random_starts: bool = False
    other_options: tuple[str, ...] = ()  # for `taketurns sim`

    def options(self) -> list[str]:
        seed = [] if self.seed is None else ["--seed", str(self.seed)]
        starts = ["--random-starts"] if self.random_starts else []
        return ["--policy", self.policy, *seed, *starts, *self.other_options]


@dataclass(frozen=True)
class Iteration:
    """A row of bursts.csv, in seconds."""

    start: float
    end: float
    alone: float


Record = dict[str, list[Iteration]]  # by job


def positive(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError("must be at least 1")
    return int(text)


def read_rows(path: Path) -> list[dict[str, str]]:
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


def read_record(folder: Path) -> Record:
    record: Record = {}
    for row in read_rows(folder / "bursts.csv"):
        times = (float(row[name]) for name in ("compute_start", "burst_end", "alone"))
        record.setdefault(row["job"], []).append(Iteration(*times))
    return record


def kept(path: Path, make: Callable[[], str]) -> str:
    """The file's text, which is made first if there is none."""
    if not path.exists():
        text = make()
        path.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile("w", dir=path.parent, delete=False) as partial:
            partial.write(text)
        Path(partial.name).replace(path)
    return path.read_text()


@cache
def digest(program: Path) -> str:
    return hashlib.sha256(program.read_bytes()).hexdigest()


@contextmanager
def played_folder(program: Path, run: Run, threads: int) -> Iterator[tuple[Path, str]]:
    """The run's folder, and what the simulator printed."""
    with tempfile.TemporaryDirectory() as folder:
        scenario, out = Path(folder, f"{run.name}.toml"), Path(folder, "out")
        scenario.write_text(run.text)
        command = [str(program), "sim", str(scenario), "--out", str(out), "--threads", str(threads), *run.options()]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode != 0:
            raise RuntimeError(f"{run.name} {' '.join(run.options())} failed:\n{result.stdout}{result.stderr}")
        yield out, result.stdout


def simulate(program: Path, run: Run) -> str:
    with played_folder(program, run, threads=1) as (folder, _):
        return (folder / "figures.json").read_text()


@dataclass
class Simulator:
    program: Path
    baseline_program: Path
    cache_folder: Path
    jobs: int

    def play(self, run: Run) -> Figures:
        """Baselines are played once for each build of their program."""
        if run.policy == OURS:
            return dict(json.loads(simulate(self.program, run)))
        key = hashlib.sha256(f"{digest(self.baseline_program)} {run}".encode()).hexdigest()
        return dict(json.loads(kept(self.cache_folder / f"{key}.json", lambda: simulate(self.baseline_program, run))))

    def play_all(self, runs: Iterable[Run]) -> dict[Run, Figures]:
        distinct = list(dict.fromkeys(runs))
        figures: dict[Run, Figures] = {}
        with ThreadPoolExecutor(self.jobs) as pool:
            for run, result in zip(distinct, pool.map(self.play, distinct), strict=True):
                figures[run] = result
                if sys.stderr.isatty():
                    print(f"{len(figures)} of {len(distinct)} runs", end="\r", file=sys.stderr)
        return figures

    def is_overloaded(self, run: Run) -> bool:
        """Whether its jobs together ask some link for more than its rate, as `taketurns check` counts it."""
        with tempfile.NamedTemporaryFile("w", suffix=".toml") as scenario:
            scenario.write(run.text)
            scenario.flush()
            command = [str(self.program), "check", scenario.name]
            checked = subprocess.check_output(command, stderr=subprocess.DEVNULL, text=True)
        return any(int(demand) > 100 for demand in re.findall(r"(\d+)%$", checked, re.MULTILINE))

    def record(self, run: Run) -> Record:
        """One run at a time, on all the cores that it can use."""
        program = self.program if run.policy == OURS else self.baseline_program
        with played_folder(program, run, self.jobs) as (folder, _):
            return read_record(folder)
