#!/usr/bin/env -S python3 -B
"""L9 and L10: a `degrade` lowers a link's rate, and a worker is killed for 50 ms during a burst. The job recovers at
once and keeps its bounds, which use the reduced rate. Yet the audit finds it "slow to recover", calls promise 3 broken
and exits 2. longest_iteration() in lab/audit/record_faults.cpp uses the full rate, so the burst seems to have begun too
long before the outage. CONTROL=1 gives the link that rate in the fabric, with no `degrade`."""

from pathlib import Path

from lib.rig import CONTROL, cannot, play, taketurns

SCENARIO = f"""duration = "6s"
[fabric]
nic = "40Mbit"
buffer = "40ms"
links = [{{ between = ["left", "right"], rate = "{10 if CONTROL else 40}Mbit" }}]
[[job]]
name = "job"
workers = ["left", "right"]
pattern = "pairs"
compute = "200ms"
burst = "1MB"
[[event]]
at = "1900ms"
for = "50ms"
do = "kill"
workers = ["job/0"]
"""
DEGRADE = '[[event]]\nat = "0s"\ndo = "degrade"\nlink = ["left", "right"]\nrate = "10Mbit"\n'


def script():
    Path("scenario.toml").write_text(SCENARIO + ("" if CONTROL else DEGRADE))
    if taketurns("sim", "scenario.toml", "--out", "out").wait() != 0:
        cannot("sim failed")
    audit = taketurns("audit", "out")
    faults = [line.strip() for line in audit.out.splitlines() if "record fault" in line]
    return bool(faults), f"audit exited {audit.wait()}: {faults}"


play(script)
