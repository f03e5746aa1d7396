#!/usr/bin/env -S python3 -B
"""L9: a job says `policy = "taketurns"`, and its host's absences put its bursts far over the bound. The audit calls
promise 3 kept though it does not without that line. CONTROL=1 leaves the line out."""

import json
import re
from pathlib import Path

from lib.rig import CONTROL, cannot, play, taketurns

SCENARIO = """duration = "20s"
[fabric]
nic = "40Mbit"
buffer = "40ms"
longest_absence = "300ms"
time_between_absences = "2s"
[[job]]
name = "large"
workers = ["left", "left"]
pattern = "pairs"
compute = "200ms"
burst = "20MB"
[[job]]
name = "small"
workers = ["right", "right"]
pattern = "pairs"
compute = "50ms"
burst = "200KB"
"""


def script():
    Path("scenario.toml").write_text(SCENARIO + ("" if CONTROL else 'policy = "taketurns"\n'))
    taketurns("sim", "scenario.toml", "--out", "run")
    figures = json.loads(Path("run/figures.json").read_text())
    worst = max(figures["worst_over_equal_share"], figures.get("own_policy_worst_over_equal_share") or 0)
    if worst <= 1.5:
        cannot("no burst was over its bound")
    verdict = re.search(r"^3\. .*? (kept|BROKEN|untested) ", taketurns("audit", "run").out, re.M)[1]
    return verdict == "kept", f"a burst took {worst:.2f} times its equal-share time, and promise 3 is {verdict}"


play(script)
