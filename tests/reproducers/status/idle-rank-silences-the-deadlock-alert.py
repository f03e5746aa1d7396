#!/usr/bin/env -S python3 -B
"""Ranks 0 and 1 of a job of three wait for each other's message. Rank 2 evaluates checkpoints, and sleeps until one
appears. `status` says `deadlock`, but no alert fires. CONTROL=1 has rank 2 wait in a barrier instead."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
for step in range(10):
    time.sleep(0.2)
    group.all_reduce(data, "sum")
note("stuck")
if rank < 2:
    group.receive(data, 1 - rank)
elif control:
    group.barrier()
time.sleep(200)
"""

start_prometheus()
start_job(JOB, 3)
until(lambda: os.path.exists("stuck"), "the deadlock began", 60)
time.sleep(45)
fired = sorted({alert["alertname"] for alert in firing_alerts()})
verdict(not fired, f"status says: {[summary(job) for job in status_jobs()]}; and these alerts fire: {fired}")
