#!/usr/bin/env -S python3 -B
"""L4 and L10: a whole `run` is suspended for half a second, as by Ctrl-Z and `fg`, while the scenario has a switch
paused. `fg` sends SIGCONT to the whole process group, which wakes that switch too, and Children::set_paused never stops
it again. Data flows in what the scenario calls an outage, so promise 2 is called broken and `run` exits 1. CONTROL=1
lets it run."""

import json
import os
import signal
import time
from pathlib import Path

from lib.lab import scenario
from lib.rig import CONTROL, PROGRAM, Process, play, until

PAUSE = '[[event]]\nat = "1s"\nfor = "6s"\ndo = "pause"\nswitches = ["spine0"]\n'


def start_time():
    file = Path("out/host.json")
    return json.loads(file.read_text())["unix_start"] if file.exists() else 0


def script():
    Path("scenario.toml").write_text(scenario(8, racks=2) + PAUSE)
    run = Process(PROGRAM, "run", "scenario.toml", "--out", "out", start_new_session=True)
    until(lambda: 0 < start_time() < time.time() - 2.5, "the run had played for 2.5 s")
    if not CONTROL:
        os.killpg(run.child.pid, signal.SIGSTOP)
        time.sleep(0.5)
        os.killpg(run.child.pid, signal.SIGCONT)
    code = run.wait()
    verdict = next((" ".join(line.split()) for line in run.out.splitlines() if line.startswith("2. ")), run.err)
    return code != 0, f"run exited {code}: {verdict}"


play(script)
