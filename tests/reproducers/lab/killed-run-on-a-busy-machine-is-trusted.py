#!/usr/bin/env -S python3 -B
"""L5 and L10: a run shares its one core with busy programs, and is killed, as by a batch system's time limit. Its
health is written only at the end, and read_host_part() takes a missing `trusted` for true. So the audit blames the
transport for the machine's delays, and calls promise 3 broken. CONTROL=1 stops it with SIGTERM, which gives
`untested`."""

import os
import signal
from pathlib import Path

from lib.lab import logged_bursts, scenario
from lib.rig import CONTROL, PROGRAM, Process, play, taketurns, until


def script():
    Path("scenario.toml").write_text(scenario(60, racks=2).replace("40ms", "4ms").replace("40Mbit", "400Mbit"))
    os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
    run = Process(PROGRAM, "run", "scenario.toml", "--out", "out")
    until(lambda: logged_bursts("out") > 0, "the jobs had begun")
    busy = [Process("sh", "-c", "while :; do :; done") for _ in range(8)]
    until(lambda: logged_bursts("out") >= 60, "the jobs had sent some bursts")
    run.child.send_signal(signal.SIGTERM if CONTROL else signal.SIGKILL)
    run.wait()
    for process in busy:
        process.kill()
    audit = taketurns("audit", "out")
    verdict = next((" ".join(line.split()) for line in audit.out.splitlines() if line.startswith("3. ")), audit.err)
    return audit.wait() not in (0, 4), f"audit exited {audit.wait()}: {verdict}"


play(script)
