#!/usr/bin/env -S python3 -B
"""A healthy run is stopped with SIGTERM, and writes its record so far. The audit does not look at `complete` in
host.json. It reports the time that was never played as a broken promise, with no word of the stop. CONTROL=1 plays
it to its end."""

from lib.two_jobs import *

run = Process([T, "run", scenario(8, "300KB", "20Mbit"), "--out", "out"])
until(lambda: has_bursts("out", 6), "the run was under way")
if not CONTROL:
    run.child.terminate()
run.wait()
audit = taketurns("audit", "out")
invented = re.findall(r"record fault: .*nothing from.*|.*failed without cause", audit.out)
verdict(
    audit.code in (1, 2) and invented,
    f"run exited {run.code} and audit {audit.code}; breaches: {[line.strip() for line in invented]}",
)
