#!/usr/bin/env -S python3 -B
"""L10: under ECMP, a job has one pair of workers in each of two racks, so only its barrier crosses the link between
them. While that link is cut the lab's own barrier holds the workers back, and the audit counts that wait against the
burst and calls promise 3 broken. outages_of looks only at the routes of a job's flows, and the barrier's bypass exists
only under fixed routing. CONTROL=1 uses fixed routing."""

from pathlib import Path

from lib.rig import CONTROL, cannot, play, taketurns

SCENARIO = """duration = "10s"
[fabric]
nic = "20Mbit"
buffer = "200ms"
routing = "{routing}"
links = [{{ between = ["left", "right"], rate = "20Mbit" }}]
[[job]]
name = "job"
workers = ["left", "right", "left", "right"]
pattern = "pairs"
compute = "200ms"
burst = "300KB"
[[event]]
at = "2s"
for = "4s"
do = "cut"
link = ["left", "right"]
"""


def script():
    Path("scenario.toml").write_text(SCENARIO.format(routing="fixed" if CONTROL else "ecmp"))
    verdicts = {}
    for command in ("sim", "run"):
        played = taketurns(command, "scenario.toml", "--out", command)
        if played.wait() != 0:
            cannot(f"{command} failed: {played.err}")
        verdicts[command] = " ".join(played.out.partition("3. Within 1.5x of fair share")[2].split("\n")[0].split())
    return any("BROKEN" in verdict for verdict in verdicts.values()), f"promise 3: {verdicts}"


play(script)
