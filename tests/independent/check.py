#!/usr/bin/python3
"""Checks the promises about faults from outside, on real processes. See journal/independent-check.md.

It needs the Python module that the build puts beside the program. The timing and scenario checks need a quiet machine.
"""

import argparse
import functools
import random
import shutil
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import changes
import collectives
import files
import runs
import streams
from rig import Rig

HERE = Path(__file__).resolve().parent
CHECKS: dict[str, Callable[[Rig], None]] = {
    "files": files.check,
    "saved-cursor": streams.check_saved_cursor,
    "own-cursor": streams.check_own_cursor,
    "seekable": streams.check_seekable,
    "ephemeral": streams.check_ephemeral,
    "full-speed": streams.check_full_speed,
    "spoiled-packets": streams.check_spoiled_packets,
    "crowded-datagrams": streams.check_crowded_datagrams,
    "collectives": collectives.check,
    "closed-ports": collectives.check_closed_ports,
    "late-joiner": collectives.check_late_joiner,
    "changes": changes.check,
    "timing": streams.check_timing,
    "long-outages": streams.check_long_outages,
    "outages.toml": functools.partial(runs.check, HERE.parents[1] / "scenarios/outages.toml"),
    "overlapping-faults.toml": functools.partial(runs.check, HERE / "overlapping-faults.toml"),
}
QUIET = {"timing", "long-outages", "outages.toml", "overlapping-faults.toml"}


def run(name: str, programs: list[Path], folder: Path, seed: int, seconds: float, judge: Path | None) -> bool:
    rig = Rig(programs, folder / name, f"{seed}/{name}", seconds, judge)
    try:
        CHECKS[name](rig)
    finally:
        rig.close()
    lines = [f"{name}: {'FAILED' if rig.faults else 'ok'}"]
    lines += ["  " + ", ".join(f"{what} {count:,}" for what, count in sorted(rig.counts.items()))]
    lines += [f"  worst {what}: {value} s" for what, value in sorted(rig.worst.items())]
    lines += [f"  FAULT {fault}" for fault in rig.faults[:8]]
    print("\n".join(lines), flush=True)
    if not rig.faults:
        shutil.rmtree(rig.folder)
    return not rig.faults


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("build/taketurns"))
    parser.add_argument("--older", type=Path, help="another build, which half of all ends of streams then start as")
    parser.add_argument("--seconds", type=float, default=150, help="how long to go on starting faults, in all")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    parser.add_argument("--only", nargs="+", choices=CHECKS, default=list(CHECKS))
    parser.add_argument("--judge", type=Path, help="run as JUDGE SCENARIO DIR, it prints figures in place of the run's")
    arguments = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="taketurns-independent-"))
    print(f"seed {arguments.seed}", flush=True)
    phases = [names for quiet in (True, False) if (names := [n for n in arguments.only if (n in QUIET) == quiet])]
    programs = [program.resolve() for program in (arguments.program, arguments.older) if program]
    passed = True
    for names in phases:
        with ProcessPoolExecutor(len(names)) as pool:
            shared = (programs, folder, arguments.seed, arguments.seconds / len(phases))
            results = [pool.submit(run, name, *shared, arguments.judge) for name in names]
            passed &= sum(not each.result() for each in results) == 0
    if passed:
        folder.rmdir()
    else:
        print(f"The logs are in {folder}")
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
