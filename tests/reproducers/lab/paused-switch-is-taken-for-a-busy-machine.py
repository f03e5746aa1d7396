#!/usr/bin/env -S python3 -B
"""L5, L9: a scenario pauses a switch. When it wakes, it forwards what waited in its socket, and counts each of those
deliveries as late through the machine's fault (SwitchProcess). On an idle machine the run is then not trusted, it
suggests a --slow that cannot help, and the audit withholds its verdicts on promises 3 and 4. CONTROL=1 kills the switch
for the same time."""

import json
from pathlib import Path

from lib.lab import lone_job
from lib.rig import CONTROL, cannot, play, taketurns


def script():
    event = f'[[event]]\nat = "1s"\nfor = "4s"\ndo = "{"kill" if CONTROL else "pause"}"\nswitches = ["right"]\n'
    Path("scenario.toml").write_text(lone_job(7) + event)
    run = taketurns("run", "scenario.toml", "--out", "run", "--slow", "4")
    if run.child.returncode != 0:
        cannot(run.err)
    host = json.loads(Path("run/host.json").read_text())
    # A machine that is really busy makes deliveries late by far less than the buffer's 40 ms.
    is_broken = not host["trusted"] and host["delivery_lateness"]["p99"] > 0.03
    return is_broken, host.get("warning", "the run was trusted")


play(script)
