#!/usr/bin/env -S python3 -B
"""L8, L9: an event adds a long delay to a link until the run ends, and the job runs to its stop. extra_time_of_last()
allows 1.5 times that delay, one way, but the barrier before a burst crosses the link several times. So at some
durations the audit reports "nothing from ... to", calls promise 3 BROKEN and exits 2. CONTROL=1 adds only 20 ms."""

from pathlib import Path

from lib.lab import lone_job, verdict
from lib.rig import CONTROL, cannot, play, taketurns

EVENT = f'[[event]]\nat = "1s"\ndo = "degrade"\nlink = ["left", "right"]\ndelay = "{20 if CONTROL else 200}ms"\n'


def script():
    false_alarms = []
    for tenths in range(80, 100):
        Path("scenario.toml").write_text(lone_job(tenths / 10, burst="100KB") + EVENT)
        if (sim := taketurns("sim", "scenario.toml", "--out", "run")).child.returncode != 0:
            cannot(sim.err)
        if "nothing from" in (audit := taketurns("audit", "run")).out:
            false_alarms.append(verdict(audit, 3))
    return bool(false_alarms), " ".join([f"{len(false_alarms)} of 20 healthy runs had a hole.", *false_alarms[:1]])


play(script)
