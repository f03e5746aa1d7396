#!/usr/bin/env -S python3 -B
"""L8, L9: an event adds a delay to a link until the run ends. The job runs to its stop, and the audit grants that the
delay puts its bound out of reach. But the last check_hole of check_timeline allows for no event, not even one that is
still in force, and the last barrier crosses that link. So at some durations the audit reports "nothing from ... to",
calls promise 3 BROKEN and exits 2. CONTROL=1 gives the route as much delay in [fabric]."""

from pathlib import Path

from lib.lab import lone_job, verdict
from lib.rig import CONTROL, cannot, play, taketurns

EVENT = '[[event]]\nat = "0s"\ndo = "degrade"\nlink = ["left", "right"]\ndelay = "60ms"\n'


def script():
    false_alarms = []
    for milliseconds in range(2000, 2200, 5):
        text = lone_job(milliseconds / 1000, burst="30KB", compute="20ms", fabric='delay = "20ms"' if CONTROL else "")
        Path("scenario.toml").write_text(text.replace('"40ms"', '"10ms"') + ("" if CONTROL else EVENT))
        if (sim := taketurns("sim", "scenario.toml", "--out", "run")).child.returncode != 0:
            cannot(sim.err)
        said = verdict(taketurns("audit", "run"), 3)
        if "nothing from" in said:
            false_alarms.append(said)
    return bool(false_alarms), " ".join([f"{len(false_alarms)} of 40 healthy runs had a hole.", *false_alarms[:1]])


play(script)
