#!/usr/bin/env -S python3 -B
"""L9 and L10: a `degrade` adds 200 ms of delay to the link of a lone job whose bursts take 60 ms. No transport could
end a burst in less than the delay, yet the audit calls promise 3 broken and exits 2. Neither is_outage() nor
equal_share_times() looks at a delay, so such bursts are not excused and their bound does not grow. The fabric's own
`delay` is left out in the same way. CONTROL=1 leaves the event out."""

from pathlib import Path

from lib.rig import CONTROL, cannot, play, taketurns

SCENARIO = """duration = "8s"
[fabric]
nic = "40Mbit"
buffer = "40ms"
links = [{ between = ["left", "right"], rate = "40Mbit" }]
[[job]]
name = "job"
workers = ["left", "right"]
pattern = "pairs"
compute = "200ms"
burst = "300KB"
"""
EVENT = '[[event]]\nat = "2s"\nfor = "3s"\ndo = "degrade"\nlink = ["left", "right"]\ndelay = "200ms"\n'


def script():
    Path("scenario.toml").write_text(SCENARIO + ("" if CONTROL else EVENT))
    if taketurns("sim", "scenario.toml", "--out", "out").wait() != 0:
        cannot("sim failed")
    audit = taketurns("audit", "out")
    verdict = next((" ".join(line.split()) for line in audit.out.splitlines() if line.startswith("3. ")), audit.err)
    return audit.wait() not in (0, 4), f"audit exited {audit.wait()}: {verdict}"


play(script)
