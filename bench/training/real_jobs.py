"""Trains four PyTorch jobs across one link that the kernel shapes, in each style, and prints a table.

It needs root, iproute2, four cores or more, and a Python with PyTorch and the taketurns wheel. With more cores, it
plays several cases at once. It leaves nothing behind, and exits with 2 if a job fails, hangs or ends with wrong
weights.

A slowdown is the mean step from the fifth on, over the step alone, when each job has a link of its own. The load is
what the jobs would ask of the link at that speed. The best order and equal shares are slowdowns in a fluid model. CPU
seconds leave out the jobs' own work, and are unreliable in `cpu` and `hsdp`. Distrust a run whose `stolen` in the JSON
exceeds 0.02.
"""

import argparse
import json
import os
import queue
import statistics
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path
from typing import Any

import best_order
import cases

CONTENDERS = ["taketurns", "fair", "gloo-cubic", "gloo-bbr"]
SKIPPED_STEPS = 4
# Like a GPU's allocator, the heap keeps its memory.
VARIABLES = {"MALLOC_TRIM_THRESHOLD_": "4000000000", "MALLOC_MMAP_THRESHOLD_": "1000000000", "OMP_NUM_THREADS": "1"}
VARIABLES |= {"TORCH_CPP_LOG_LEVEL": "ERROR", "PYTHONWARNINGS": "ignore", "OPENBLAS_NUM_THREADS": "1"}


def steps_of(run: Any, skipped: int) -> list[list[float]]:
    """The lengths of each job's steps, while all jobs ran."""
    return [[b - a for a, b in pairwise(job[0]["ends"][skipped:]) if a < run["end"]] for job in run["jobs"]]


def steps_done(run: Any, job: Any) -> float:
    return sum(min(1, max(0, (run["end"] - a) / (b - a))) for a, b in pairwise(job[0]["ends"]))


def per_step(run: Any, key: str, steps: list[float]) -> float:
    """What all ranks would have counted in so many steps of each job."""
    jobs = zip(steps, run["jobs"], strict=True)
    return sum(count * rank[key] / (len(rank["ends"]) - 1) for count, job in jobs for rank in job)


def summary(name: str, runs: list[Any], options: argparse.Namespace) -> dict[str, Any]:
    case = cases.CASES[name]
    jobs = cases.jobs_of(case)
    solo_runs = [steps_of(run, 1) for run in runs if run["contender"] == "alone"]
    solo = [statistics.fmean(step for run in solo_runs for step in run[number]) for number in range(len(jobs))]
    solo = [statistics.fmean(each for each, other in zip(solo, jobs, strict=True) if other == job) for job in jobs]
    link = [cases.link_seconds(job, case.gbit) for job in jobs]
    fitted = [cases.with_period(job, case.gbit, period) for job, period in zip(jobs, solo, strict=True)]
    programs = [cases.program(job, case.gbit) for job in fitted]
    gigabytes = [time * case.gbit * cases.PAYLOAD / 8 * job.hosts for time, job in zip(link, jobs, strict=True)]
    model = best_order.slowdowns(programs, options.seconds * case.length, options.jitter, SKIPPED_STEPS)
    row: dict[str, Any] = {"alone": solo, "load": sum(a / b for a, b in zip(link, solo, strict=True))}
    row |= {"equal": model["equal shares"], "best": min(model.values()), "model": model, "runs": {}}
    own = next(run for run in reversed(runs) if run["contender"] == "none")
    for run in runs:
        if run["contender"] == "none":
            continue
        steps = steps_of(run, 1 if "alone" in run["contender"] else SKIPPED_STEPS)
        ratios = [[step / period for step in each] for each, period in zip(steps, solo, strict=True)]
        done = [steps_done(run, job) for job in run["jobs"]]
        sent = sum(count * size for count, size in zip(done, gigabytes, strict=True))
        row["runs"].setdefault(run["contender"], []).append({
            "slowdown": statistics.fmean(map(statistics.fmean, ratios)),
            "by_job": [statistics.fmean(each) for each in ratios],
            "ratios": [ratio for each in ratios for ratio in each],
            "cpu": (run["busy"] - per_step(own, "cpu", done)) / sent,
            "process_cpu": (per_step(run, "cpu", done) - per_step(own, "cpu", done)) / sent,
            "sleeps_per_mb": (per_step(run, "sleeps", done) - per_step(own, "sleeps", done)) / sent / 1e3,
            "drops": run["drops"],
            "stolen": run["stolen"],
        })  # fmt: skip
    return row


def figures(runs: list[Any]) -> tuple[str, float, float]:
    ratios = sorted(ratio for run in runs for ratio in run["ratios"])
    means = " ".join(f"{run['slowdown']:.3f}" for run in runs)
    return means, ratios[int(0.99 * len(ratios))], statistics.median(run["cpu"] for run in runs)


def play(name: str, options: argparse.Namespace, places: "queue.Queue[list[int]]") -> dict[str, Any]:
    seconds = options.seconds * cases.CASES[name].length
    # A run with no network sets the jobs' computing, and gives their own CPU time. Real computing needs one for each.
    runs = [(0, "none", seconds / 6)] * (2 if name == "cpu" else 1)
    for round_ in range(options.rounds):
        order = options.contenders[:: -1 if round_ % 2 else 1]
        runs += [(round_, each, seconds / (3 if "alone" in each else 1)) for each in ["alone", *order]]
    spec = {"case": name, "runs": runs, "seed": options.seed, "jitter": options.jitter, "trace": bool(options.trace)}
    spec["halt"] = options.halt
    cores = places.get()
    try:
        command = ["taskset", "-c", ",".join(map(str, cores))]
        command += ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child", sys.executable]
        command += ["-B", str(Path(__file__).with_name("link.py")), json.dumps(spec)]
        ended = subprocess.run(command, env=os.environ | VARIABLES, stdout=subprocess.PIPE, text=True)
    finally:
        places.put(cores)
    if options.trace:
        (options.trace / f"{name}.jsonl").write_text(ended.stdout)
    lines = [json.loads(line) for line in ended.stdout.splitlines() if line.startswith("{")]
    return {} if ended.returncode else summary(name, lines, options)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"of {', '.join(cases.CASES)}; by default all")
    parser.add_argument("--quick", action="store_true", help="one round of the main cases, without `fair` and BBR")
    parser.add_argument("--contenders", nargs="+", help=f"of {CONTENDERS} and gloo-alone, each with any +NAME=VALUE")
    parser.add_argument("--rounds", type=int)
    parser.add_argument("--seconds", type=float, default=12, help="of a usual run")
    parser.add_argument("--jitter", type=float, default=0.015, help="of each rank's computing in a step")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cores", type=int, default=8, help="for each case")
    parser.add_argument("--halt", action="store_true", help="let idle cores halt, which makes a virtual machine noisy")
    parser.add_argument("--json", type=Path, help="keep the figures of every run in this file")
    parser.add_argument("--trace", type=Path, help="keep each job's traffic and statistics in this folder")
    options = parser.parse_args()
    names = options.cases or (cases.QUICK if options.quick else list(cases.CASES))
    options.contenders = options.contenders or (["taketurns", "gloo-cubic"] if options.quick else CONTENDERS)
    options.rounds = options.rounds or (1 if options.quick else 3)
    if unknown := set(names) - set(cases.CASES):
        parser.error(f"there is no case {', '.join(sorted(unknown))}")
    if os.getuid() != 0:
        parser.error("it needs root")
    if options.trace:
        options.trace.mkdir(parents=True, exist_ok=True)
    subprocess.run([sys.executable, "-B", "-m", "taketurns_torch"], check=True, stdout=subprocess.DEVNULL)
    cores = sorted(os.sched_getaffinity(0))
    places: queue.Queue[list[int]] = queue.Queue()
    for first in range(0, max(1, len(cores) - options.cores + 1), options.cores):
        places.put(cores[first : first + options.cores])
    print("Cells give the slowdown of each run / its 99th percentile / the CPU seconds for each GB.")
    print(f"| case | alone, ms | load | best order | equal shares | {' | '.join(options.contenders)} |")
    print("| --- " * (5 + len(options.contenders)) + "|", flush=True)
    rows = {}
    with ThreadPoolExecutor(places.qsize()) as pool:
        for name, row in zip(names, pool.map(lambda name: play(name, options, places), names), strict=True):
            rows[name] = row
            if not row:
                print(f"| {name} | failed |", flush=True)
                continue
            cells = ["{} / {:.2f} / {:.1f}".format(*figures(row["runs"][each])) for each in options.contenders]
            start = f"{statistics.fmean(row['alone']) * 1e3:.0f} | {row['load']:.2f} | {row['best']:.3f}"
            print(f"| {name} | {start} | {row['equal']:.3f} | {' | '.join(cells)} |", flush=True)
    if options.json:
        options.json.write_text(json.dumps(rows))
    sys.exit(0 if all(rows.values()) else 2)


if __name__ == "__main__":
    main()
