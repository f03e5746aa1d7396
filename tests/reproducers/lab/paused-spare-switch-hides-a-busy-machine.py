#!/usr/bin/env -S python3 -B
"""L5, L10: a scenario pauses a switch that carries nothing. SwitchProcess::deliver() then counts no switch's lateness
for as long as that pause lasts. So a run whose working switches are held up for most of the time is trusted, and the
audit blames the transport for its late bursts. CONTROL=1 kills the spare switch instead."""

import json
import os
import signal
import time
from pathlib import Path

from lib.lab import logged_bursts, lone_job, verdict
from lib.rig import CONTROL, PROGRAM, Process, cannot, play, taketurns, until

SPARE = '{ between = ["left", "spare"], rate = "40Mbit" }, '


def script():
    event = f'[[event]]\nat = "0.5s"\ndo = "{"kill" if CONTROL else "pause"}"\nswitches = ["spare"]\n'
    Path("scenario.toml").write_text(lone_job(6).replace("links = [", "links = [" + SPARE) + event)
    run = Process(PROGRAM, "run", "scenario.toml", "--out", "run", "--slow", "3")
    until(lambda: logged_bursts("run") >= 6, "the spare switch was down")
    children = Path(f"/proc/{run.child.pid}/task/{run.child.pid}/children").read_text().split()
    states = {int(child): Path(f"/proc/{child}/stat").read_text() for child in children}
    switches = [child for child, state in states.items() if "(taketurns-net)" in state and ") T " not in state]
    for _ in range(30):  # As on a machine whose switches seldom get a core.
        for number, seconds in (signal.SIGSTOP, 0.25), (signal.SIGCONT, 0.02):
            for switch in switches:
                os.kill(switch, number)
            time.sleep(seconds)
    if run.wait() != 0:
        cannot(run.err)
    is_trusted = json.loads(Path("run/host.json").read_text())["trusted"]
    return is_trusted, f"trusted: {is_trusted}. {verdict(taketurns('audit', 'run'), 3)}"


play(script)
