#!/usr/bin/env -S python3 -B
"""Ranks 2 and 3 of a job have a group of their own, in which rank 2 receives from rank 3. Ranks 0 and 1 have finished
their part and are idle. Rank 3 gets stuck. It is rank 1 of the pair, so `status` blames the job's rank 1. CONTROL=1
sends the messages in the job's main group."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
group.barrier()
if rank < 2:
    time.sleep(80)
pair, first = (group, 2) if control else (taketurns.Group(endpoint, rank - 2, members[2:], name="pair"), 0)
for step in range(100):
    time.sleep(0.1)
    if (rank, step) == (3, 20):
        note("stuck")
        time.sleep(80)
    pair.send(data, first, tag=1) if rank == 3 else pair.receive(data, first + 1, tag=1)
"""

ranks = start_job(JOB, 4)
until(lambda: os.path.exists("stuck"), "rank 3 was stuck")
time.sleep(30)
(job,) = status_jobs()
blamed = [rank["pid"] for finding in job["findings"] for rank in finding["ranks"]]
verdict(blamed != [ranks[3].child.pid], f"rank 3 is stuck, and status says: {summary(job)}")
