#!/usr/bin/env python3
"""Times lone and sharing jobs over noisy and long paths, on real sockets, beside `fair` and the kernel's TCP.

Run it as root on four idle cores, after building the target `noisy_path`. A cell gives the mean call and the longest,
in ms. A star says that the emulator ran late. It exits with 1 if a row misses a target. `tcp` allows 1.1 times the
faster TCP's call plus a round trip, or 1.5 times that of a TCP on the same link. `turns` allows 1.25 times the lone
call, and `bound` 1.5 equal-share times plus the buffer and two round trips.
"""

import argparse
import multiprocessing
import os
import signal
import sys
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean

from paths import PATHS, QUICK, NoisyPath, parse_path
from play import Call, Case, Record, play

ROOT = Path(__file__).resolve().parents[2]
TCPS = ("cubic", "bbr")
LATE_WIRE = 0.25e-3


@dataclass(frozen=True)
class Result:
    """Times are in ms. The means leave out a lone job's first three calls, and the first third of sharing ones."""

    record: Record
    call: float
    slowest_job: float
    overlap: float  # the part of those calls' time in which another job was in its call
    first: float
    longest: float  # of all calls
    late: int  # how many of all calls were over the bound


def overlap_of(counted: list[list[Call]], jobs: list[list[Call]]) -> float:
    parts = [(part + 0.5) / 20 for part in range(20)]
    moments = [(own, a + (b - a) * part) for own, job in enumerate(counted) for a, b in job for part in parts]
    return fmean(
        any(began < moment < ended for other, job in enumerate(jobs) if other != own for began, ended in job)
        for own, moment in moments
    )


def measure(case: Case, prints_calls: bool) -> Result | None:
    """None if a rank failed or ran out of time."""
    record = play(case)
    if any(len(rank) < case.iterations for job in record.calls for rank in job):
        return None
    # The ranks' times are averaged, so a rank that leaves a call early is charged for it in the next.
    jobs = [
        [(fmean(began for began, _ in call), fmean(ended for _, ended in call)) for call in zip(*ranks, strict=True)]
        for ranks in record.calls
    ]
    for job in jobs if prints_calls else []:
        print(case.transport, *(f"{began:.2f}+{1e3 * (ended - began):.0f}" for began, ended in job), file=sys.stderr)
    counted = [job[case.iterations // 3 if case.jobs > 1 else 3 :] for job in jobs]
    means = [1e3 * fmean(ended - began for began, ended in job) for job in counted]
    times = [1e3 * (ended - began) for job in jobs for began, ended in job]
    late = sum(time > case.path.bound(case.jobs) for time in times)
    return Result(record, fmean(means), max(means), overlap_of(counted, jobs), times[0], max(times), late)


def cell(results: list[Result | None], has_details: bool) -> str:
    done = [each for each in results if each]
    if len(done) < len(results):
        return "failed"
    calls, records = [each.call for each in done], [each.record for each in done]
    text = f"{fmean(calls):.0f}" + (f" ({min(calls):.0f}-{max(calls):.0f})" if len(calls) > 1 else "")
    text += f" / {max(each.longest for each in done):.0f}"
    if has_details:
        text += f" first {fmean(each.first for each in done):.0f} worst {fmean(each.slowest_job for each in done):.0f}"
        text += f" overlap {fmean(each.overlap for each in done):.0%} late {sum(each.late for each in done)}"
        text += f" loss {fmean(each.loss for each in records):.1%}"
        text += f" queue {1e3 * fmean(each.queue for each in records):.1f}"
    if tcp_share := fmean(each.tcp_share for each in records):
        text += f", TCP has {tcp_share:.0%}"
    return text + ("*" if max(each.lateness for each in records) > LATE_WIRE else "")


def mean_call(results: list[Result | None]) -> float:
    return fmean(each.call if each else float("inf") for each in results)


def misses(path: NoisyPath, jobs: int, results: dict[str, list[Result | None]], alone: float | None) -> list[str]:
    """The targets that the first transport has missed. `alone` is its lone call, if that was played."""
    judged = next(iter(results.values()))
    if None in judged:
        return ["failed"]
    found = []
    rivals = [mean_call(results[name]) for name in ([path.beside] if path.beside else TCPS) if name in results]
    # A call ends with a barrier, which makes its success final. TCP's ring does without that round trip.
    if rivals and mean_call(judged) > (1.5 * rivals[0] if path.beside else 1.1 * min(rivals) + path.round_trip):
        found.append("tcp")
    if alone and not path.beside and mean_call(judged) > 1.25 * alone:
        found.append("turns")
    if jobs > 1 and any(each and each.late for each in judged):
        found.append("bound")
    return found


def make_case(path: NoisyPath, jobs: int, text: str, seed: int, build: Path) -> Case:
    transport, *words = text.split(":")
    variables = dict(word.split("=", 1) for word in words if "=" in word)
    for folder in (word for word in words if "=" not in word):
        variables["LD_PRELOAD"] = str(Path(folder, "libtaketurns.so").resolve(strict=True))
    programs = (build / "bench/noisy_path/noisy_job").resolve(strict=True).parent
    return Case(path, jobs, transport, seed, programs, variables)


def compare(options: argparse.Namespace) -> int:
    """Prints the table, and returns how many of its rows missed a target."""
    paths = options.paths or [(name, PATHS[name]) for name in (QUICK if options.quick else PATHS)]
    seeds = options.seeds or ([1] if options.quick else [1, 2, 3])
    kinds = [kind for kind in ("lone", "sharing") if options.only in (None, kind)]
    rows = [(name, path, 1 if kind == "lone" else path.jobs) for name, path in paths for kind in kinds]
    cases = {
        (name, jobs, text, seed): make_case(path, jobs, text, seed, options.build)
        for name, path, jobs in rows
        for seed in seeds
        for text in options.transports
    }
    missed, alone = 0, {}
    with multiprocessing.get_context("fork").Pool(options.at_once, maxtasksperchild=1) as pool:
        plays = {key: pool.apply_async(measure, [case, options.calls]) for key, case in cases.items()}
        print("| path | jobs | limit |", " | ".join(options.transports), "| missed |")
        print("| --- " * (4 + len(options.transports)) + "|", flush=True)
        for name, path, jobs in rows:
            results = {text: [plays[name, jobs, text, seed].get() for seed in seeds] for text in options.transports}
            if jobs == 1:
                alone[name] = mean_call(results[options.transports[0]])
            found = misses(path, jobs, results, alone.get(name))
            missed += bool(found)
            cells = " | ".join(cell(some, options.details) for some in results.values())
            limit = path.burst + path.round_trip / 2
            print(f"| {name} | {jobs} | {limit:.0f} | {cells} | {', '.join(found)} |", flush=True)
    print(f"{missed} of {len(rows)} rows missed a target")
    return missed


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("paths", nargs="*", type=parse_path, help=f"of {', '.join(PATHS)}, with any changes, as in vm-caps,buffer=5")
    add("--quick", action="store_true", help=f"one seed of {', '.join(QUICK)}")
    add("--seeds", nargs="+", type=int, help="default: 1 2 3")
    add("--only", choices=("lone", "sharing"))
    add(
        "--transports",
        nargs="+",
        default=["taketurns", "fair", *TCPS],
        help="the first is judged. POLICY:FOLDER uses another build's library, and :NAME=VALUE adds a variable",
    )
    add("--build", type=Path, default=ROOT / "build", help="default: build")
    add("--at-once", type=int, default=max(1, len(os.sched_getaffinity(0)) * 3 // 4), help="runs side by side")
    add("--details", action="store_true", help="add the first call, the worst job, the overlap, the loss and the queue")
    add("--calls", action="store_true", help="print every call")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        sys.exit(1 if compare(arguments) else 0)
    except OSError as error:
        parser.exit(2, f"{parser.prog}: {error}\n")
