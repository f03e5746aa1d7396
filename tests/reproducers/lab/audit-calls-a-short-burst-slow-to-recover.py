#!/usr/bin/env -S python3 -B
"""L9, L10: a lone job's bursts need 0.6 ms, and take a few with the links' delay, far within the bound and its 40 ms
buffer. One ends just as a cut begins. The audit allows an excused burst neither that buffer nor the barrier, so it
calls the job "slow to recover" before any repair, and promise 3 is BROKEN. CONTROL=1 leaves the cut out."""

from pathlib import Path

from lib.lab import cut, lone_job, verdict
from lib.rig import CONTROL, play, taketurns


def script():
    text = lone_job(4, burst="3KB", compute="10ms", fabric='delay = "1ms"')
    for at in range(2000, 2040):
        Path("scenario.toml").write_text(text + ("" if CONTROL else cut(f"{at}ms", "300ms")))
        taketurns("sim", "scenario.toml", "--out", "run")
        said = verdict(taketurns("audit", "run"), 3)
        if "record fault" in said:
            break
    return "record fault" in said, said


play(script)
