#!/usr/bin/env -S python3 -B
"""Rank 2 dies of an uncaught exception. The other ranks fail with an error that names it, and write that error into
their status files. `status` says only that the job has ended, as it does of one that succeeded. CONTROL=1 kills the
rank with a signal, and `status` then names it."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
for step in range(100):
    time.sleep(0.1)
    if (rank, step) == (2, 30):
        if control:
            os.kill(os.getpid(), signal.SIGKILL)
        raise MemoryError
    group.all_reduce(data, "sum")
"""

ranks = start_job(JOB, 3)
codes = [rank.wait(30) for rank in ranks]
if not all(codes) or "rank 2" not in ranks[0].last_error:
    cannot(f"the job did not fail because of rank 2: {ranks[0].err}")
time.sleep(15)
(job,) = status_jobs()
blamed = [rank["rank"] for finding in job["findings"] for rank in finding["ranks"]]
verdict(
    job["state"] == "ended" or blamed != [2],
    f"every rank failed because rank 2 crashed, and status says: {summary(job)}",
)
