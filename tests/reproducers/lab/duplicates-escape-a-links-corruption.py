#!/usr/bin/env -S python3 -B
"""L1 and L9: a link corrupts every packet for 2 s, and also duplicates half of them. Unlike the real switch, the
simulator copies a packet before it corrupts it (Fabric::duplicate_or_corrupt), so the stream rightly goes on flowing.
The audit takes the link for dead, calls promise 2 broken, and `sim` exits 1. CONTROL=1 duplicates nothing."""

from pathlib import Path

from lib.rig import CONTROL, play, taketurns

SCENARIO = f"""duration = "5s"
[fabric]
nic = "40Mbit"
buffer = "40ms"
links = [{{ between = ["left", "right"], rate = "40Mbit" }}]
[[job]]
name = "job"
workers = ["left", "right"]
pattern = "pairs"
compute = "200ms"
burst = "1MB"
[[event]]
at = "1s"
for = "2s"
do = "degrade"
link = ["left", "right"]
corrupt = 1.0
duplicate = {0.0 if CONTROL else 0.5}
"""


def script():
    Path("scenario.toml").write_text(SCENARIO)
    sim = taketurns("sim", "scenario.toml", "--out", "out")
    faults = [line.strip() for line in sim.out.splitlines() if "still showed" in line]
    return sim.wait() != 0, f"sim exited {sim.wait()}: {faults[:1]} {sim.err}"


play(script)
