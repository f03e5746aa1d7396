#!/usr/bin/env -S python3 -B
"""A worker of a parameter server raises and exits 1. The server receives from any source, and its call fails with an
error that names the worker. `status` gives the finding `failed` with no rank, where docs/status.md promises `dead`.
CONTROL=1 makes the server name each source."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
for step in range(10):
    time.sleep(0.2)
    if step == 5 and rank == 2:
        raise MemoryError("the batch is too large")
    if rank > 0:
        group.send(data, 0)
        group.receive(data, 0)
        continue
    for worker in range(1, size):
        group.receive(data, worker if control else None)
    for worker in range(1, size):
        group.send(data, worker)
"""

ranks = start_job(JOB, 4)
if [rank.wait(30) for rank in ranks] != [1] * 4 or "rank 2" not in ranks[0].last_error:
    cannot(f"the job did not fail because of rank 2: {ranks[0].err}")
said = summary(status_jobs()[0])
verdict(said != "failed, dead [2]", f"the job failed because rank 2 raised, and status says: {said}")
