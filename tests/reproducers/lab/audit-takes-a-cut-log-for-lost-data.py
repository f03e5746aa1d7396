#!/usr/bin/env -S python3 -B
"""A receiver's log is cut in the middle of a line, as by a copy that failed. No restart follows, so nothing explains
it. The audit should exit 3, but drops the line and reports broken delivery. CONTROL=1 leaves the log whole."""

from lib.two_jobs import *

sim(scenario(), "out")
log = read("out/logs/worker-1.csv")
if not CONTROL:
    write("out/logs/worker-1.csv", log[: log.index(b"\n", len(log) // 2) - 20])
audit = taketurns("audit", "out")
verdict(audit.code in (1, 2), f"audit exited {audit.code}; promises 1 to 3: {[outcome(audit, n) for n in (1, 2, 3)]}")
