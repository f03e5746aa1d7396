#!/usr/bin/env -S python3 -B
"""Runs reproducers side by side, each on cores of its own, and prints one line for each.

Set TAKETURNS and TORCH_PYTHON as README.md says. It exits 1 if a script does not end as open.toml expects, and
prints those outcomes in capitals.
"""

import argparse
import os
import queue
import random
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
LIMIT_SECONDS = 240
OUTCOMES = {0: "passes", 1: "FAILS", 2: "NOT SET UP", 3: "NO VERDICT", 4: "WORSE THAN KNOWN", None: "TIMED OUT"}
MARKS = {
    "steady": "steady.txt lists it, so CI runs it",
    "open": "open.toml lists it, so it is expected to fail",
    "chance": "it is open, but its fault does not show in every run",
    "quiet": "it measures rates, so it runs after the others",
    "root": "it mounts a loop device, so it is skipped for other users",
}


def is_script(path):
    return path.is_file() and os.access(path, os.X_OK)


def scripts_named(name):
    """A script, with or without its suffix, or all those of a folder."""
    path = HERE / name
    scripts = path.iterdir() if path.is_dir() else [path, *HERE.glob(f"{name}.*")]
    return sorted(filter(is_script, scripts)) or sys.exit(f"{name} names no script in {HERE}")


def listed_scripts():
    """For each mark that a file gives, the scripts that have it."""
    bugs = tomllib.loads((HERE / "open.toml").read_text())
    names = {
        "chance": bugs.pop("by-chance"),
        "open": [name for names in bugs.values() for name in names],
        "steady": (HERE / "steady.txt").read_text().split(),
    }
    return {mark: {script for name in names[mark] for script in scripts_named(name)} for mark in names}


def marks_of(script, listed):
    has = {
        "steady": script in listed["steady"],
        "open": script in listed["open"],
        "chance": script in listed["open"] & listed["chance"],
        "quiet": script.parent.name == "sharing",
        "root": "needs_root=True" in script.read_text(),
    }
    return {mark for mark in MARKS if has[mark]}


def outcome_of(code, marks):
    if "open" in marks and code == 1:
        return "expected failure"
    if "chance" in marks and code in (0, 3):
        return "did not show"
    if "open" in marks and code == 0:
        return "OPEN BUT PASSES"
    return OUTCOMES.get(code, f"EXIT {code}")


def play(script, marks, free_cores):
    if "root" in marks and os.geteuid() != 0:
        print(f"{'needs root':16} {script.relative_to(HERE)}", flush=True)
        return "needs root"
    cores, started = free_cores.get(), time.monotonic()
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        command = ["taskset", "-c", cores, script]
        child = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, process_group=0)
        try:
            code = child.wait(LIMIT_SECONDS)
        except subprocess.TimeoutExpired:
            os.killpg(child.pid, signal.SIGKILL)
            code = None
        free_cores.put(cores)
        output.seek(0)
        figure = (output.read().strip().splitlines() or [""])[-1][:200]
    outcome = outcome_of(code, marks)
    print(f"{outcome:16} {script.relative_to(HERE)} ({time.monotonic() - started:.0f} s): {figure}", flush=True)
    return outcome


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="scripts or folders of them (default: all)")
    meanings = "; ".join(f"{mark}: {meaning}" for mark, meaning in MARKS.items())
    parser.add_argument("--only", choices=MARKS, help=f"run only the scripts with this mark ({meanings})")
    parser.add_argument("--skip", choices=MARKS, action="append", default=[], help="leave out those with this mark")
    parser.add_argument("--cores", type=int, default=4, help="for each script (default 4)")
    options = parser.parse_args()
    listed = listed_scripts()
    scripts = [script for name in options.names for script in scripts_named(name)]
    scripts = scripts or sorted(filter(is_script, set(HERE.glob("*/*")) - set(HERE.glob("lib/*"))))
    marks = {script: marks_of(script, listed) for script in scripts}
    scripts = [one for one in scripts if options.only in {None, *marks[one]} and marks[one].isdisjoint(options.skip)]

    cores = sorted(os.sched_getaffinity(0))
    if len(scripts) == 1:  # CTest starts many runners at once, which must not all take the first cores.
        first = random.randrange(len(cores))
        cores = cores[first:] + cores[:first]
    free_cores = queue.Queue()
    for first in range(0, max(1, len(cores) - options.cores + 1), options.cores):
        free_cores.put(",".join(map(str, cores[first : first + options.cores])))
    counts = Counter()
    for is_quiet in (False, True):
        with ThreadPoolExecutor(free_cores.qsize()) as pool:
            part = [script for script in scripts if ("quiet" in marks[script]) == is_quiet]
            counts.update(pool.map(lambda script: play(script, marks[script], free_cores), part))
    print("; ".join(f"{count} {outcome.lower()}" for outcome, count in counts.most_common()))
    sys.exit(any(outcome.isupper() for outcome in counts))


if __name__ == "__main__":
    main()
