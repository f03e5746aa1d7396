#!/usr/bin/env -S python3 -B
"""Ranks 0 to 2 train in a group of their own, and rank 3 waits for their next checkpoint, to evaluate it. `status` says
that the job runs. The critical alert TaketurnsRankHung fires for each of the training ranks, although they finish
several collectives a second. CONTROL=1 has rank 3 sleep instead."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
if rank == 3:
    time.sleep(80) if control else group.receive(data, 0, tag=1)
trainers = taketurns.Group(endpoint, rank, members[:3], name="trainers")
for step in range(400):
    time.sleep(0.2)
    trainers.all_reduce(data, "sum")
    note("step", step)
"""

start_prometheus()
ranks = start_job(JOB, 4)
until(lambda: os.path.exists("step"), "the job ran")
time.sleep(20)
before, fired = int(read("step")), set()
for _ in range(15):
    time.sleep(1)
    fired |= {(alert["alertname"], alert["rank"]) for alert in firing_alerts()}
steps = int(read("step")) - before
if steps < 15:
    cannot(f"the job has stopped: {ranks[0].err}")
verdict(fired, f"while the job made {steps} steps, these alerts fired, by rank: {sorted(fired)}")
