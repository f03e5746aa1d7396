#!/usr/bin/env -S python3 -B
"""The ranks of a job make a second group, but rank 2 is stuck in its own code before that. Its endpoint answers, over a
healthy loopback. `status` calls it silent, and says that it "cannot be reached over the network". CONTROL=1 lets it
get stuck just after making the group, and `status` then says that it is stuck."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
def stick():
    note("stuck")
    time.sleep(80)
group.barrier()
if rank == 2 and not control:
    stick()
second = taketurns.Group(endpoint, rank, members, name="second")
if rank == 2:
    stick()
second.barrier()
"""

start_job(JOB, 3)
until(lambda: os.path.exists("stuck"), "rank 2 was stuck")
time.sleep(30)
(job,) = status_jobs()
verdict(
    summary(job) != "hung, stuck [2]",
    f"rank 2 is stuck, and status says: {summary(job)} {[one['text'] for one in job['findings']]}",
)
