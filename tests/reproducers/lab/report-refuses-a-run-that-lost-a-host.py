#!/usr/bin/env -S python3 -B
"""One host of two is killed and never returns. All the logs are there and `audit` reads them, but `report` takes the
two folders for two runs, and fails. CONTROL=1 kills nobody."""

from pathlib import Path

from lib.lab import logged_bursts, scenario, start_host
from lib.rig import CONTROL, cannot, play, taketurns, until


def script():
    Path("scenario.toml").write_text(scenario(3))
    hosts = [start_host(index, 2) for index in range(2)]
    until(lambda: logged_bursts("host1") >= 5, "the run was under way")
    if not CONTROL:
        hosts[1].kill()
    if hosts[0].wait() != 0:
        cannot(f"host 0 did not carry on: {hosts[0].err}")
    hosts[1].wait()
    report, audit = taketurns("report", "host0", "host1"), taketurns("audit", "host0", "host1")
    return report.wait() != 0, f"audit exited {audit.wait()}, and report {report.wait()}: {report.err}"


play(script)
