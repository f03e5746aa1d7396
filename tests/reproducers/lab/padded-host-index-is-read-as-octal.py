#!/usr/bin/env -S python3 -B
"""`--host-index 010`, as cut from a name like node010, takes the place of host 8. CONTROL=1 writes it as 10."""

from pathlib import Path

from lib.lab import scenario
from lib.rig import CONTROL, play, taketurns


def script():
    Path("scenario.toml").write_text(scenario(1))
    Path("hosts").write_text("127.0.0.2\n127.0.0.3\n")
    index = "10" if CONTROL else "010"
    # The list is too short on purpose: the refusal shows which number was read.
    run = taketurns("run", "scenario.toml", "--out", "out", "--hosts", "hosts", "--host-index", index)
    return "--host-index is 8" in run.err, f"--host-index {index}: {run.err}"


play(script)
