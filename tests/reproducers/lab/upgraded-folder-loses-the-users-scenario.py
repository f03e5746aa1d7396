#!/usr/bin/env -S python3 -B
"""L4: a user keeps scenario.toml in the folder of its run, which release 0.2 (OLD_TAKETURNS) made. After the upgrade
the user edits it, and then plays another file into that folder. has_users_scenario() takes the scenario.toml of every
earlier release for a copy, so the user's text is replaced. CONTROL=1 makes the first run on this build."""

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
    Path("scenario.toml").write_text(edited := lone_job(2))
    Path("other.toml").write_text(lone_job(3))
    code = taketurns("sim", "other.toml", "--out", ".").wait()
    is_lost = all(file.read_text() != edited for file in Path().glob("*.toml"))
    return is_lost, f"sim exited {code}, and the user's scenario was {'replaced' if is_lost else 'kept'}"


play(script)
