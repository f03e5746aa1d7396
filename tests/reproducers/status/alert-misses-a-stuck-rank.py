#!/usr/bin/env -S python3 -B
"""Rank 2 of a job gets stuck in its own code before the first collective, as when its data set's disk hangs. `status`
says so, but no alert fires. The same goes for a pipeline that uses only sends and receives, whenever a rank gets stuck.
CONTROL=1 lets the job finish one collective first, and TaketurnsRankHung then fires."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
if control:
    group.barrier()
if rank == 2:
    note("stuck")
    time.sleep(80)
group.all_reduce(data, "sum")
"""

start_prometheus()
start_job(JOB, 3)
until(lambda: os.path.exists("stuck"), "rank 2 was stuck")
time.sleep(45)
fired = sorted((alert["alertname"], alert["rank"]) for alert in firing_alerts())
verdict(not fired, f"45 s into the hang, status says: {summary(status_jobs()[0])}; and these alerts fire: {fired}")
