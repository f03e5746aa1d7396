#!/usr/bin/env -S python3 -B
"""N2, N3 and B3: one of two spines dies under jobs that run with `--paths 4`. A port works only if both of its ways
cross the other spine, so a third of the flows lose all four. The manual says that a silent port is replaced, but
PathSet does that only while data flows, and HelloSchedule tries one fresh port every 4 s. So some jobs stand still for
the whole outage beside an idle spine. CONTROL=1 uses 32 paths."""

import csv
from pathlib import Path

from lib.rig import CONTROL, cannot, play, taketurns

SCENARIO = """duration = "11s"
[fabric]
nic = "40Mbit"
buffer = "40ms"
routing = "ecmp"
leaf_spine = { racks = 2, spines = 2, uplink = "40Mbit" }
[[job]]
name = "job"
count = 32
workers = ["rack0", "rack1"]
pattern = "pairs"
compute = "1s"
burst = "50KB"
[[event]]
at = "2.5s"
for = "8s"
do = "kill"
switches = ["spine1"]
"""


def script():
    Path("scenario.toml").write_text(SCENARIO)
    run = taketurns("run", "scenario.toml", "--out", "out", "--paths", 32 if CONTROL else 4)
    if run.wait() != 0:
        cannot(run.out + run.err)
    rows = csv.DictReader(Path("out/bursts.csv").read_text().splitlines())
    stalls = [float(row["burst_end"]) - float(row["compute_start"]) - 1 for row in rows]
    long = sum(stall > 5 for stall in stalls)
    return long > 0, f"{long} iterations of 32 jobs were held up for over 5 s, and the longest for {max(stalls):.1f} s"


play(script)
