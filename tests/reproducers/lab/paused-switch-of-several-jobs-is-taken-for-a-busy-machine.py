#!/usr/bin/env -S python3 -B
"""L5, L9: a scenario pauses a switch that four jobs cross. SwitchProcess::deliver() leaves out the deliveries that were
due during the pause, but counts those that wait behind that backlog and are due just after it. The run is then not
trusted, and the audit withholds its verdicts on promises 3 and 4. CONTROL=1 kills the switch for the same time."""

import json
from pathlib import Path

from lib.lab import lone_job
from lib.rig import CONTROL, cannot, play, taketurns


def warning_after(action):
    event = f'count = 4\n[[event]]\nat = "1s"\nfor = "5s"\ndo = "{action}"\nswitches = ["right"]\n'
    Path("scenario.toml").write_text(lone_job(8) + event)
    run = taketurns("run", "scenario.toml", "--out", "run", "--slow", "2")
    if run.child.returncode != 0:
        cannot(run.err)
    return json.loads(Path("run/host.json").read_text()).get("warning", "")


def script():
    warning = warning_after("kill" if CONTROL else "pause")
    if warning and warning_after("kill"):
        cannot(f"the machine is really busy: {warning}")
    return "deliveries" in warning, warning or "the run was trusted"


play(script)
