#!/usr/bin/env -S python3 -B
"""The wall clock of rank 0's host is set back by an hour while a job runs. The portable wheel's timed waits use that
clock, so the rank writes no status file for an hour. When rank 2 gets stuck, `status` says that rank 0 is frozen or
dead. TORCH_PYTHON must have the portable wheel. CONTROL=1 leaves the clock an hour fast."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
for step in range(300):
    time.sleep(0.1)
    if rank == 2 and os.path.exists("stepped"):
        note("stuck")
        time.sleep(80)
    group.all_reduce(data, "sum")
    note("running")
"""

sh(f"cc -shared -fPIC '{Path(__file__).parents[1]}/lib/stepped_clock.c' -o clock.so")
step_at = int(time.time()) + 10
clock = {"LD_PRELOAD": f"{WORK}/clock.so", "STEP_AT": str(step_at + 1000 * CONTROL), "STEP_BY": "3600"}
start_job(JOB, 3, first_env=clock)
until(lambda: os.path.exists("running"), "the job ran", 8)
time.sleep(step_at + 1 - time.time())
write("stepped", "")
until(lambda: os.path.exists("stuck"), "rank 2 was stuck")
time.sleep(25)
(job,) = status_jobs()
age = max(time.time() - file.stat().st_mtime for file in Path("status").glob("*.json"))
verdict(age > 15, f"the oldest status file is {age:.0f} s old. Rank 2 is stuck, and status says: {summary(job)}")
