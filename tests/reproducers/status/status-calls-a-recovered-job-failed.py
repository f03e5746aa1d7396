#!/usr/bin/env -S python3 -B
"""A rank is killed. The others create a new group, as docs/collectives.md allows, finish their steps and exit 0.
`status` says that the job has failed, both while it goes on and after it has succeeded. CONTROL=1 shrinks the group
instead."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
for step in range(200):
    time.sleep(0.1)
    if (rank, step) == (3, 20):
        os.kill(os.getpid(), signal.SIGKILL)
    try:
        group.all_reduce(data, "sum")
    except taketurns.Error:
        group = group.shrink() if control else taketurns.Group(endpoint, rank, members[:3], name="second")
    if step == 170:
        note("late")
"""

ranks = start_job(JOB, 4)
until(lambda: os.path.exists("late"), "the job had recovered", 50)
meanwhile = summary(status_jobs()[0])
if any(rank.wait(20) != 0 for rank in ranks[:3]):
    cannot(f"the job did not succeed: {ranks[0].err}")
afterwards = summary(status_jobs()[0])
verdict(
    "failed" in meanwhile + afterwards,
    f"150 steps after the death, status says: {meanwhile}; and after the job's success: {afterwards}",
)
