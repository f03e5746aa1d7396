#!/usr/bin/env -S python3 -B
"""`sim` is given the folder of a `run` that is still playing, as when two terminals use the same `--out`. It deletes
the run's logs, and the run prints the simulation's results as its own. CONTROL=1 gives `sim` another folder."""

from pathlib import Path

from lib.lab import logged_bursts, scenario
from lib.rig import CONTROL, PROGRAM, Process, play, taketurns, until


def script():
    Path("scenario.toml").write_text(scenario(5))
    run = Process(PROGRAM, "run", "scenario.toml", "--out", "out")
    until(lambda: logged_bursts("out") >= 2, "the run was under way")
    sim = taketurns("sim", "scenario.toml", "--policy", "mltcp", "--out", "other" if CONTROL else "out")
    run.wait()
    headline = next((line for line in run.out.splitlines() if "mltcp" in line), "its own results")
    return "mltcp" in run.out, f"sim exited {sim.wait()}; run exited {run.wait()}, and printed: {headline}"


play(script)
