#!/usr/bin/env -S python3 -B
"""Rank 2 is killed while rank 0 spends 35 s on a checkpoint. Rank 1 fails at once, and rank 0 at its next call.
`status` takes that failed call for a sign that the job has gone on, and says `ended`, as of a job that succeeded.
CONTROL=1 makes the checkpoint take 5 s."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
for step in range(10):
    time.sleep(0.1)
    group.all_reduce(data, "sum")
if rank == 2:
    time.sleep(1)
    os.kill(os.getpid(), signal.SIGKILL)
if rank == 0:
    time.sleep(5 if control else 35)
group.barrier()
"""

ranks = start_job(JOB, 3)
if [rank.wait(90) for rank in ranks] != [1, 1, -9] or "rank 2" not in ranks[0].last_error:
    cannot(f"the job did not fail because of rank 2: {ranks[0].err}")
time.sleep(15)
said = summary(status_jobs()[0])
verdict(said != "failed, dead [2]", f"every rank failed because rank 2 died, and status says: {said}")
