#!/usr/bin/env -S python3 -B
"""Rank 0 waits in a collective of a subgroup for ranks 1 and 2, which work, while rank 3 writes a checkpoint. Rank 3 is
not in that subgroup, but TaketurnsRankHung says that the job waits for it. CONTROL=1 lets rank 0 sleep instead."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
group.barrier()
if rank < 3:
    three = taketurns.Group(endpoint, rank, members[:3], name="three")
    three.barrier()
note("began")
if rank in (1, 2):
    pair = taketurns.Group(endpoint, rank - 1, members[1:3], name="pair")
    for step in range(1000):
        time.sleep(0.2)
        pair.all_reduce(data, "sum")
if rank == 3 or control:
    time.sleep(200)
three.barrier()
"""

start_prometheus()
start_job(JOB, 4)
until(lambda: os.path.exists("began"), "the job ran", 60)
time.sleep(30)
fired = sorted((alert["alertname"], alert["rank"]) for alert in firing_alerts())
verdict(fired, f"status says: {summary(status_jobs()[0])}; and these alerts fire: {fired}")
