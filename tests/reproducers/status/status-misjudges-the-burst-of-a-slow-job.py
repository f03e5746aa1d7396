#!/usr/bin/env -S python3 -B
"""A job sends exactly 400 kB every 12 s. `status` finds the period, but takes the burst from the mean rate over a
window that holds no whole number of periods. So the size changes from one report to the next, and is up to half wrong.
CONTROL=1 makes the period 1 s."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

BURST = 400_000
write("data", os.urandom(30 * MB))
env = {"TAKETURNS_STATUS_DIR": "status", "TAKETURNS_JOB": "job"}
recv(env=env), send("--burst", f"{BURST}B", "--every", "1s" if CONTROL else "12s", env=env)
time.sleep(25)
sizes = []
for _ in range(15):
    time.sleep(1)
    sizes += [round(job["burst_bytes"]) for job in status_jobs() if job["period_seconds"] > 0]
if not sizes:
    cannot("status found no period")
is_wrong = any(abs(size / BURST - 1) > 0.15 for size in sizes)
verdict(is_wrong, f"each burst has {BURST} bytes, and status says from {min(sizes)} to {max(sizes)}")
