#!/usr/bin/env -S python3 -B
"""Rank 2 gets stuck in its own code. The others wait until the group's timeout, fail with an error that names it, and
exit. From then on `status` says that the job is running with all its processes, and that no rank holds it up.
CONTROL=1 has a timeout that does not pass, and `status` then names the rank."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
group.barrier()
if rank == 2:
    note("stuck")
    time.sleep(80)
group.all_reduce(data, "sum")
"""

prelude = PRELUDE.replace("rank, members)", f"rank, members, timeout={300 if CONTROL else 20})")
ranks = start_job(JOB, 3, prelude=prelude)
until(lambda: os.path.exists("stuck"), "rank 2 was stuck")
time.sleep(40)
(job,) = status_jobs()
text = " ".join(taketurns("status", "status").out.split())
verdict(
    summary(job) == "running", f"the ranks' exit codes are {[rank.code for rank in ranks]}, and status says: {text}"
)
