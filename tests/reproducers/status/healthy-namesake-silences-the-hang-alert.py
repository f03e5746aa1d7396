#!/usr/bin/env -S python3 -B
"""One Slurm job runs two trainings side by side, as in a sweep, so both have its name. Rank 1 of one gets stuck.
`status` names it, but no alert fires, since the rules join all processes of one name, host and rank. CONTROL=1 gives
the other training another name."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
for step in range(1000):
    time.sleep(0.2)
    if (rank, step) == (1, int(os.environ["STUCK_AT"])):
        note("stuck")
        time.sleep(200)
    group.all_reduce(data, "sum")
"""

start_prometheus()
start_job(JOB, 2, STUCK_AT="10", TAKETURNS_JOB="", SLURM_JOB_ID="7")
start_job(JOB, 2, 7100, STUCK_AT="-1", TAKETURNS_JOB="", SLURM_JOB_ID="8" if CONTROL else "7")
until(lambda: os.path.exists("stuck"), "rank 1 was stuck", 60)
time.sleep(35)
fired = sorted((alert["alertname"], alert["rank"]) for alert in firing_alerts())
verdict(not fired, f"status says: {[summary(job) for job in status_jobs()]}; and these alerts fire: {fired}")
