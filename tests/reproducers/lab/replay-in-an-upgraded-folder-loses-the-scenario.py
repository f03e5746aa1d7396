#!/usr/bin/env -S python3 -B
"""L4: a user keeps scenario.toml in the folder of its run, which release 0.2 (OLD_TAKETURNS) made. After the upgrade
the user plays it there again, and begin_run_folder() records the file as its own copy. The next run of another file
replaces it, and keeps nothing. CONTROL=1 makes the first run on this build."""

import os
from pathlib import Path

from lib.lab import lone_job
from lib.rig import CONTROL, PROGRAM, Process, cannot, play, taketurns

OLD = Path(os.environ.get("OLD_TAKETURNS", "missing")).resolve()


def script():
    first = PROGRAM if CONTROL else OLD
    if not first.exists():
        cannot("OLD_TAKETURNS does not name release 0.2")
    Path("scenario.toml").write_text(lone_job(1))
    if Process(first, "sim", "scenario.toml", "--out", ".").wait() != 0:
        cannot("a plain simulation failed")
    if taketurns("sim", "scenario.toml", "--out", ".").wait() != 0:
        cannot("the second simulation failed")
    Path("other.toml").write_text(lone_job(3))
    code = taketurns("sim", "other.toml", "--out", ".").wait()
    is_lost = all(file.read_text() != lone_job(1) for file in Path().glob("*.toml"))
    return is_lost, f"sim exited {code}, and the user's scenario was {'lost' if is_lost else 'kept'}"


play(script)
