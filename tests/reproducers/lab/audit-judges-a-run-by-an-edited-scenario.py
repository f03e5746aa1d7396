#!/usr/bin/env -S python3 -B
"""L8, L11: the user edits a run's scenario.toml to play a faster fabric into another folder. The audit and the report
then judge the first run by the new rates, with no warning: its slowdown changes, and promise 3 is BROKEN. CONTROL=1
edits a copy."""

import shutil
from pathlib import Path

from lib.lab import scenario
from lib.rig import CONTROL, cannot, play, taketurns


def script():
    Path("scenario.toml").write_text(scenario(10))
    taketurns("sim", "scenario.toml", "--out", "first")
    before = taketurns("audit", "first")
    if before.wait() != 0:
        cannot(f"the first run broke a promise: {before.out}{before.err}")
    file = Path(shutil.copy("first/scenario.toml", "copy.toml") if CONTROL else "first/scenario.toml")
    file.write_text(file.read_text().replace("40Mbit", "200Mbit"))
    taketurns("sim", file, "--out", "second")
    after = taketurns("audit", "first")
    if after.wait() == 3 or "scenario.toml" in after.err:
        return False, f"the audit noticed: {after.err}"
    slowdowns = [audit.out.splitlines()[1].split()[1] for audit in (before, after)]
    return after.out != before.out, f"slowdown {slowdowns[0]}, and then {slowdowns[1]} with exit code {after.wait()}"


play(script)
