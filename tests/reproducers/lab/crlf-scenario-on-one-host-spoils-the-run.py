#!/usr/bin/env -S python3 -B
"""One host's copy of the scenario has CRLF line ends. The hosts accept each other and play the whole run, but `report`
and `audit` then refuse its folders. CONTROL=1 gives both hosts the same bytes."""

from pathlib import Path

from lib.lab import scenario, start_host
from lib.rig import CONTROL, cannot, play, taketurns


def script():
    for folder, line_end in (("unix", "\n"), ("windows", "\n" if CONTROL else "\r\n")):
        Path(folder).mkdir()
        Path(folder, "scenario.toml").write_text(scenario(2), newline=line_end)
    hosts = [start_host(0, 2, "unix/scenario.toml"), start_host(1, 2, "windows/scenario.toml")]
    if [host.wait() for host in hosts] != [0, 0]:
        if not CONTROL and "another scenario" in hosts[1].err:
            return False, "the hosts refused each other before they played"
        cannot(f"the run failed: {[host.err for host in hosts]}")
    report, audit = taketurns("report", "host0", "host1"), taketurns("audit", "host0", "host1")
    codes = report.wait(), audit.wait()
    return codes[0] != 0 or codes[1] == 3, f"both hosts exited 0; report and audit exited {codes}: {report.err}"


play(script)
