#!/usr/bin/env -S python3 -B
"""L9, L10: a lone job sends a checkpoint that needs 16 s at the full rate of its link, and the run ends 13 s into it.
The burst is far within the bound of 24 s that `check` prints, yet it "failed without cause", and promise 3 is BROKEN.
CONTROL=1 plays long enough for the burst to end."""

from pathlib import Path

from lib.rig import CONTROL, cannot, play, taketurns

SCENARIO = f"""duration = "{12 if CONTROL else 5}s"
[fabric]
nic = "40Mbit"
buffer = "40ms"
[[job]]
name = "job"
workers = ["rack", "rack"]
pattern = "pairs"
compute = ["900ms", "900ms"]
burst = ["1MB", "80MB"]
"""


def script():
    Path("scenario.toml").write_text(SCENARIO)
    taketurns("sim", "scenario.toml", "--out", "run")
    audit = taketurns("audit", "run")
    if audit.wait() not in (0, 2, 4):
        cannot(f"{audit.out}{audit.err}")
    return audit.wait() == 2, " ".join(audit.out.partition("\n3. ")[2].partition("\n4. ")[0].split())


play(script)
