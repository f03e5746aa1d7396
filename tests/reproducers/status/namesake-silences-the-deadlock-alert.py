#!/usr/bin/env -S python3 -B
"""One Slurm job runs two trainings side by side, as in a sweep. One is in a deadlock. `status` says so, but no alert
fires. CONTROL=1 gives the healthy training another job ID."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
for step in range(1000):
    time.sleep(0.2)
    if step == int(os.environ["STUCK_AT"]):
        note("stuck")
        group.receive(data, 1 - rank)
    group.all_reduce(data, "sum")
"""

start_prometheus()
start_job(JOB, 2, STUCK_AT="10", TAKETURNS_JOB="", SLURM_JOB_ID="7")
start_job(JOB, 2, 7100, STUCK_AT="-1", TAKETURNS_JOB="", SLURM_JOB_ID="8" if CONTROL else "7")
until(lambda: os.path.exists("stuck"), "the deadlock began", 60)
time.sleep(40)
fired = sorted({alert["alertname"] for alert in firing_alerts()})
verdict(not fired, f"status says: {[summary(job) for job in status_jobs()]}; and these alerts fire: {fired}")
