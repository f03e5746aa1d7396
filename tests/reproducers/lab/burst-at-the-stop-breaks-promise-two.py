#!/usr/bin/env -S python3 -B
"""L3 and L9: in a scenario without faults, a job's compute ends exactly at its `stop`. The worker's timer for the stop
fires first and logs `finished`, and the burst then starts all the same, since it is left out only after the stop
(lab/workload/worker.cpp). The simulation ends at once, says that a sender finished although its burst never arrived,
and exits 1. CONTROL=1 starts the job a millisecond earlier."""

from pathlib import Path

from lib.lab import scenario
from lib.rig import CONTROL, play, taketurns


def script():
    Path("scenario.toml").write_text(scenario(2, racks=2) + f'start = "{1799 if CONTROL else 1800}ms"\n')
    sim = taketurns("sim", "scenario.toml", "--out", "out")
    verdict = next((" ".join(line.split()) for line in sim.out.splitlines() if line.startswith("2. ")), sim.err)
    return sim.wait() != 0, f"sim exited {sim.wait()}: {verdict}"


play(script)
