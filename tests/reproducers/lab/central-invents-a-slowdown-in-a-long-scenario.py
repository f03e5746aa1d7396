#!/usr/bin/env -S python3 -B
"""L15. `central` cuts any scenario into at most 200,000 steps, and a job ends at most one burst in a step. So four jobs
that it schedules with a slowdown of 1.0 for a minute get one of over 6 for a day. CONTROL=1 plays five minutes."""

import json

from lib.commands import *

SCENARIO = """
[fabric]
nic = "100Mbit"
links = [{ between = ["left", "right"], rate = "100Mbit" }]
[[job]]
name = "gpt"
workers = ["left", "right"]
pattern = "pairs"
compute = "200ms"
burst = "750KB"
count = 4
"""


def slowdown(duration):
    write("jobs.toml", f'duration = "{duration}"' + SCENARIO)
    done = taketurns("central", "jobs.toml", "--json", seconds=200)
    if done.code == 1 and duration == "24h":
        verdict(False, f"the long scenario was refused: {done.last_error}")
    return json.loads(done.out)["whole_run_slowdown"]


length = "5min" if CONTROL else "24h"
short, long = slowdown("1min"), slowdown(length)
verdict(long > 1.05 * short, f"the central scheduler's slowdown is {short:.3f} for 1min, and {long:.3f} for {length}")
