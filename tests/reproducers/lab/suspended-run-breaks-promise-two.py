#!/usr/bin/env -S python3 -B
"""L4, L5 and L10: a whole `run` is suspended for 3 s, as by Ctrl-Z and `fg`, just before the scenario kills a worker.
The kill is played late and nobody runs meanwhile, yet the audit calls promise 2 broken and `run` exits 1. Nothing
records the freeze, so the run is often still trusted, and promise 3 is called broken too. CONTROL=1 lets it run."""

import json
import os
import signal
import time
from pathlib import Path

from lib.lab import scenario
from lib.rig import CONTROL, PROGRAM, Process, play, until

KILL = '[[event]]\nat = "3s"\nfor = "4s"\ndo = "kill"\nworkers = ["job0/1"]\n'


def start_time():
    file = Path("out/host.json")
    return json.loads(file.read_text())["unix_start"] if file.exists() else 0


def script():
    Path("scenario.toml").write_text(scenario(9, racks=2) + KILL)
    run = Process(PROGRAM, "run", "scenario.toml", "--out", "out", start_new_session=True)
    until(lambda: 0 < start_time() < time.time() - 2.5, "the run had played for 2.5 s")
    if not CONTROL:
        os.killpg(run.child.pid, signal.SIGSTOP)
        time.sleep(3)
        os.killpg(run.child.pid, signal.SIGCONT)
    code = run.wait()
    verdict = next((" ".join(line.split()) for line in run.out.splitlines() if line.startswith("2. ")), run.err)
    return code != 0, f"run exited {code}: {verdict}"


play(script)
