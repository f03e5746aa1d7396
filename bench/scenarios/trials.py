"""Plays cases under several control laws at once, for the scorecard and the clusters."""

import argparse
import hashlib
import json
import os
import re
import shlex
import tomllib
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass, replace
from pathlib import Path
from statistics import fmean

from runs import OURS, Figures, Run, digest, kept, played_folder, positive, read_rows

ROOT = Path(__file__).resolve().parents[2]
BOUND = 1.5

LAW_HELP = """A law is a policy, or a name, a colon and options for `taketurns sim`. Among those, --program picks
another build:

    taketurns fair 'steep:--law steepness=1.6' 'old:--program old/taketurns'

Tune on seeds below 1000, and keep those from 1000 up for a final table."""


@dataclass(frozen=True)
class Law:
    name: str
    policy: str
    program: Path | None = None
    options: tuple[str, ...] = ()


@dataclass(frozen=True)
class Outcome:
    figures: Figures
    slowdown: float  # the mean over the law's own jobs, without the first third of the run
    guest_slowdown: float | None  # the same for the jobs with another policy
    bursts: int
    over: int  # those over the bound
    worst: float  # in equal-share times
    loss: float  # the part of all packets that queues dropped


def parse_law(text: str) -> Law:
    name, colon, options = text.partition(":")
    if not colon:
        return Law(name, policy=name)
    parser = argparse.ArgumentParser(prog=name, add_help=False, allow_abbrev=False)
    parser.add_argument("--program", type=Path)
    parser.add_argument("--policy", default=OURS)
    known, others = parser.parse_known_args(shlex.split(options))
    return Law(name, known.policy, known.program, tuple(others))


def parse_seeds(text: str) -> range:
    if (ends := re.fullmatch(r"(\d+)(?:-(\d+))?", text)) and (
        seeds := range(int(ends[1]), int(ends[2] or ends[1]) + 1)
    ):
        return seeds
    raise argparse.ArgumentTypeError(f"{text!r} is neither a seed nor a range such as 1-6")


def mean_slowdown(jobs: list[list[dict[str, str]]], since: float) -> float:
    def slowdown(rows: list[dict[str, str]]) -> float:
        counted = [row for row in rows if float(row["burst_end"]) > since and row["outcome"] == "ok"] or rows
        taken = sum(float(row["burst_end"]) - float(row["compute_start"]) for row in counted)
        return taken / sum(float(row["alone"]) for row in counted)

    return fmean(map(slowdown, jobs))


def seconds_of(run: Run) -> float:
    text: str = tomllib.loads(run.text)["duration"]
    return float(text[:-2]) / 1e3 if text.endswith("ms") else float(text.removesuffix("s"))


def measure(program: Path, run: Run) -> Outcome:
    with played_folder(program, run, threads=1) as (folder, printed):
        bursts, bounds = read_rows(folder / "bursts.csv"), read_rows(folder / "bounds.csv")
        figures = json.loads((folder / "figures.json").read_text())
    traffic = re.search(r"(\d+) packets in \d+ batches, (\d+) dropped", printed)
    if not traffic:
        raise RuntimeError(f"{program} did not say how many packets it simulated")
    guests = {row["job"] for row in bounds if row["status"] == "own_policy"}
    by_job = defaultdict(list)
    for row in bursts:
        by_job[row["job"]].append(row)
    since = seconds_of(run) / 3
    # The audit excuses a very lossy link, but a case that has no other fault is about that link.
    only_degrades = all(event["do"] == "degrade" for event in tomllib.loads(run.text).get("event", []))
    counted = [row for row in bounds if row["job"] not in guests and (only_degrades or row["status"] == "judged")]
    ratios = [float(row["over_equal_share"]) for row in counted]
    return Outcome(
        figures,
        slowdown=mean_slowdown([rows for name, rows in by_job.items() if name not in guests], since),
        guest_slowdown=mean_slowdown([by_job[name] for name in guests], since) if guests else None,
        bursts=len(ratios),
        over=sum(ratio > BOUND for ratio in ratios),
        worst=max(ratios, default=0),
        loss=int(traffic[2]) / int(traffic[1]),
    )


def play(arguments: argparse.Namespace, law: Law, case: Run) -> Outcome:
    program = (law.program or arguments.program).resolve()
    run = replace(case, policy=law.policy, other_options=case.other_options + law.options)
    key = hashlib.sha256(f"{digest(program)} {digest(Path(__file__))} {run}".encode()).hexdigest()
    return Outcome(
        **json.loads(kept(arguments.cache / f"{key}.json", lambda: json.dumps(asdict(measure(program, run)))))
    )


def make_parser(description: str, laws: list[str]) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, epilog=LAW_HELP, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("seeds", type=parse_seeds, help="FIRST-LAST, or one seed")
    parser.add_argument(
        "laws", nargs="*", type=parse_law, default=[*map(parse_law, laws)], help=f"default: {' '.join(laws)}"
    )
    parser.add_argument("--program", type=Path, default=ROOT / "build/taketurns", help="default: build/taketurns")
    parser.add_argument(
        "--cache",
        type=Path,
        default=ROOT / "build/trials",
        help="keeps the figures of each build, law and case (default: build/trials)",
    )
    parser.add_argument("--jobs", type=positive, default=len(os.sched_getaffinity(0)), help="simulations at once")
    return parser


def run_command(
    parser: argparse.ArgumentParser, command: Callable[[argparse.Namespace, ThreadPoolExecutor], None]
) -> None:
    arguments = parser.parse_intermixed_args()
    pool = ThreadPoolExecutor(arguments.jobs)
    try:
        command(arguments, pool)
    except (OSError, RuntimeError) as error:
        parser.exit(2, f"{parser.prog}: {error}\n")
    finally:
        pool.shutdown(cancel_futures=True)
