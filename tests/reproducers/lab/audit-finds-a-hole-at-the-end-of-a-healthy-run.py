#!/usr/bin/env -S python3 -B
"""L8, L9: a lone job's bursts are all far within their bound, and the run has no event. The audit expects a last burst
within one iteration of the end, and leaves the barrier and the buffer out of that time (the last check_hole of
check_timeline). At some durations it thus reports "nothing from ... to ...", calls promise 3 BROKEN and exits 2.
CONTROL=1 gives the links their default delay."""

from pathlib import Path

from lib.lab import lone_job, verdict
from lib.rig import CONTROL, play, taketurns


def script():
    false_alarms = []
    for milliseconds in range(2000, 2040):
        fabric = "" if CONTROL else 'delay = "1ms"'
        Path("scenario.toml").write_text(lone_job(milliseconds / 1000, burst="3KB", compute="10ms", fabric=fabric))
        taketurns("sim", "scenario.toml", "--out", "run")
        said = verdict(taketurns("audit", "run"), 3)
        if "nothing from" in said:
            false_alarms.append(said)
    return bool(false_alarms), " ".join([f"{len(false_alarms)} of 40 healthy runs had a hole.", *false_alarms[:1]])


play(script)
