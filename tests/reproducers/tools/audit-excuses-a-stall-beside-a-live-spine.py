#!/usr/bin/env -S python3 -B
"""L10: under ECMP a burst is excused for 1 s after one of its paths fails. Here jobs on `--paths 1` stand still for the
whole 8 s in which one of two like spines is dead. The audit calls promise 3 broken if that is spine1, and kept if it is
spine0. outages_of() excuses the whole outage if it hits the route that `routing = "fixed"` would have given any of the
job's flows, which ECMP does not use. CONTROL=1 kills spine1."""

import csv
from pathlib import Path

from lib.rig import CONTROL, cannot, play, taketurns

SCENARIO = f"""duration = "14s"
[fabric]
nic = "40Mbit"
buffer = "40ms"
routing = "ecmp"
leaf_spine = {{ racks = 2, spines = 2, uplink = "40Mbit" }}
[[job]]
name = "job"
count = 8
workers = ["rack0", "rack1"]
pattern = "pairs"
compute = "800ms"
burst = "400KB"
[[event]]
at = "3s"
for = "8s"
do = "kill"
switches = ["spine{int(CONTROL)}"]
"""


def script():
    Path("scenario.toml").write_text(SCENARIO)
    if taketurns("sim", "scenario.toml", "--out", "out", "--paths", 1).wait() != 0:
        cannot("sim failed")
    rows = csv.DictReader(Path("out/bursts.csv").read_text().splitlines())
    stalled = sum(float(row["burst_end"]) - float(row["compute_start"]) > 7 for row in rows)
    if stalled == 0:
        cannot("no job stalled")
    audit = taketurns("audit", "out")
    verdict = next((" ".join(line.split()) for line in audit.out.splitlines() if line.startswith("3. ")), audit.err)
    return " kept " in verdict, f"{stalled} jobs stalled for over 7 s, and audit exited {audit.wait()}: {verdict}"


play(script)
