#!/usr/bin/env -S python3 -B
"""L8, L11: to try another policy for its last job, the user adds a line to the end of a run's scenario.toml. The audit
then no longer judges that job's bursts, and gives no warning, since it takes whatever is added at the end for events.
CONTROL=1 adds the line higher up in the job's table."""

from pathlib import Path

from lib.lab import scenario, verdict
from lib.rig import CONTROL, play, taketurns

LINE, NAME = 'policy = "fair"\n', 'name = "job1"\n'


def script():
    text = scenario(6, racks=2)
    Path("scenario.toml").write_text(text)
    taketurns("sim", "scenario.toml", "--out", "run")
    before = verdict(taketurns("audit", "run"), 3)
    Path("run/scenario.toml").write_text(text.replace(NAME, NAME + LINE) if CONTROL else text + LINE)
    audit = taketurns("audit", "run")
    if "scenario.toml" in audit.err:
        return False, f"the audit noticed: {audit.err}"
    return verdict(audit, 3) != before, f"{before}, and then: {verdict(audit, 3)}"


play(script)
