#!/usr/bin/env -S python3 -B
"""L9, L10: two jobs share no link, so no policy can gain anything. Their workers' skew alone makes the slowdown 1.07,
which the audit takes for contention: promise 4 is BROKEN, with "no measurable gain". CONTROL=1 has no skew."""

from pathlib import Path

from lib.rig import CONTROL, cannot, play, taketurns

SCENARIO = f"""duration = "20s"
[fabric]
nic = "40Mbit"
buffer = "40ms"
[[job]]
name = "job"
count = 2
workers = ["rack", "rack"]
pattern = "pairs"
compute = "200ms"
burst = "300KB"
skew = "{0 if CONTROL else 20}ms"
"""


def script():
    Path("scenario.toml").write_text(SCENARIO)
    for policy in ("taketurns", "fair"):
        taketurns("sim", "scenario.toml", "--out", policy, "--policy", policy)
    audit = taketurns("audit", "taketurns", "--against", "fair")
    verdict = " ".join(audit.out.partition("\n4. ")[2].split())
    if not verdict:
        cannot(audit.err)
    return "BROKEN" in verdict, verdict


play(script)
