#!/usr/bin/env -S python3 -B
"""L8, L9: the user edits the fair run's scenario.toml to a faster fabric, and plays that into another folder. `audit
--against` takes the old run for its twin, with no warning, and calls promise 4 kept. CONTROL=1 edits a copy."""

import shutil
from pathlib import Path

from lib.lab import scenario
from lib.rig import CONTROL, play, taketurns


def script():
    Path("scenario.toml").write_text(scenario(10))
    taketurns("sim", "scenario.toml", "--out", "fair", "--policy", "fair")
    file = Path(shutil.copy("fair/scenario.toml", "copy.toml") if CONTROL else "fair/scenario.toml")
    file.write_text(file.read_text().replace("40Mbit", "200Mbit"))
    taketurns("sim", file, "--out", "turns")
    audit = taketurns("audit", "turns", "--against", "fair")
    if audit.wait() == 3 or "scenario.toml" in audit.err:
        return False, f"the audit noticed: {audit.err}"
    return True, " ".join(audit.out.partition("\n4. ")[2].split())


play(script)
