#!/usr/bin/env -S python3 -B
"""L9: a scenario has `longest_absence`, which only the simulator plays, and is run on real processes. A worker is
stopped for 2 s with no event to excuse it, so a burst is far over its bound. The audit puts that down to the noise that
was never played: promise 3 is `untested`, and it exits 0. CONTROL=1 leaves the key out."""

import os
import signal
import time
from pathlib import Path

from lib.lab import logged_bursts, lone_job, verdict
from lib.rig import CONTROL, PROGRAM, Process, cannot, play, taketurns, until


def descendants(process):
    lists = Path(f"/proc/{process}/task").glob("*/children")
    children = [int(child) for file in lists for child in file.read_text().split()]
    return children + [further for child in children for further in descendants(child)]


def has_open(process, log):
    return any(file.resolve() == log.resolve() for file in Path(f"/proc/{process}/fd").iterdir())


def script():
    Path("scenario.toml").write_text(lone_job(5, fabric="" if CONTROL else 'longest_absence = "100ms"'))
    run = Process(PROGRAM, "run", "scenario.toml", "--out", "run", "--slow", "2")
    until(lambda: logged_bursts("run") >= 6, "the run was under way")
    receiver = next(one for one in descendants(run.child.pid) if has_open(one, Path("run/logs/worker-1.csv")))
    until(lambda: logged_bursts("run") % 2 == 1, "a burst was on its way")
    os.kill(receiver, signal.SIGSTOP)
    time.sleep(4)
    os.kill(receiver, signal.SIGCONT)
    run.wait()
    audit = taketurns("audit", "run")
    if "in doubt" in audit.out:
        cannot(f"the machine was too busy: {audit.err}")
    return audit.wait() == 0, f"the audit exited {audit.wait()}: {verdict(audit, 3)}"


play(script)
