#!/usr/bin/env -S python3 -B
"""Two ranks each wait for a message from the other. `status` says that the job is hung, but no alert ever fires, since
TaketurnsRankHung needs a rank that waits for nobody. CONTROL=1 has one of them stuck in its own code instead."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
group.barrier()
note("began")
if control and rank == 1:
    time.sleep(200)
group.receive(data, 1 - rank, 0)
"""

start_prometheus()
start_job(JOB, 2)
until(lambda: os.path.exists("began"), "the job ran", 60)
time.sleep(50)
fired = sorted((alert["alertname"], alert["rank"]) for alert in firing_alerts())
verdict(not fired, f"50 s into the hang, status says: {summary(status_jobs()[0])}; and these alerts fire: {fired}")
