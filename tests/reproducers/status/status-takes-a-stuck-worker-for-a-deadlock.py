#!/usr/bin/env -S python3 -B
"""Rank 0 takes one message from each worker, in any order, and then answers them all. Rank 2 gets stuck in its own
code. `status` reports a deadlock of rank 0 alone ("rank 0 wait for each other"), which blames the wrong rank.
CONTROL=1 has rank 0 name each source, and `status` then says that rank 2 is stuck."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
for step in range(100):
    if rank == 0:
        for worker in range(1, size):
            group.receive(data, worker if control else None, tag=1)
        for worker in range(1, size):
            group.send(data, worker, tag=2)
        continue
    time.sleep(0.1)
    if (rank, step) == (2, 30):
        note("stuck")
        time.sleep(80)
    group.send(data, 0, tag=1)
    group.receive(data, 0, tag=2)
"""

start_job(JOB, 4)
until(lambda: os.path.exists("stuck"), "rank 2 was stuck")
time.sleep(30)
(job,) = status_jobs()
verdict(
    summary(job) != "hung, stuck [2]",
    f"rank 2 is stuck, and status says: {summary(job)} {[one['text'] for one in job['findings']]}",
)
