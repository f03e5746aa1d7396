#!/usr/bin/env -S python3 -B
"""L12, L13: the report leaves each job's first five iterations out of the saving, as well as excused ones and the time
after a stop, but divides by the scenario's whole duration. With a dozen iterations, the worker-hours a day are far
fewer than the percentage beside them implies. CONTROL=1 plays ten times as long."""

import re
from pathlib import Path

from lib.rig import CONTROL, cannot, play, taketurns

WORKERS = 4
SCENARIO = f"""duration = "{250 if CONTROL else 25}s"
[fabric]
nic = "40Mbit"
buffer = "40ms"
links = [{{ between = ["left", "right"], rate = "40Mbit" }}]
[[job]]
name = "job"
count = 2
workers = ["left", "right"]
pattern = "pairs"
compute = "1s"
burst = "4MB"
jitter = "100ms"
"""


def script():
    Path("scenario.toml").write_text(SCENARIO)
    compare = taketurns("compare", "scenario.toml", "--out", "runs")
    found = re.search(r"Saves .*? or ([\d.]+)% of the workers' time. At that rate it is ([\d.]+)", compare.out)
    if not found:
        cannot(f"nothing was saved: {compare.out}{compare.err}")
    percent, hours = map(float, found.groups())
    least = 24 * WORKERS * percent / 100
    return hours < 0.95 * least, f"{percent}% of {WORKERS} workers is {least:.1f} hours a day, and it says {hours}"


play(script)
