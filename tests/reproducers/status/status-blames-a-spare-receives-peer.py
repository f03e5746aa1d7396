#!/usr/bin/env -S python3 -B
"""The last stage of a pipeline raises, and the launcher stops the others before a call of theirs has failed. `status`
names rank 0, which had closed an earlier group while that stage had a spare receive there. CONTROL=1 has no such
receive."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
with taketurns.Group(endpoint, rank, members, name="first") as first:
    if rank == 2 and not control:
        spare = first.receive(array("f", [0]), 0, wait=False)
    first.barrier()
    while rank == 2 and not control and not spare.done:
        time.sleep(0.05)
for step in range(30):
    time.sleep(0.1)
    if rank > 0:
        group.receive(data, rank - 1)
    if rank < 2:
        group.send(data, rank + 1)
if rank == 2:
    raise MemoryError("the batch is too large")
time.sleep(100)
"""

*others, last = start_job(JOB, 3, TORCHELASTIC_RUN_ID="run")
if last.wait(60) != 1 or "MemoryError" not in last.err:
    cannot(f"the last stage did not raise: {last.err}")
for rank in others:
    rank.child.kill()
until(lambda: status_jobs()[0]["state"] != "running", "the files grew old", 40)
said = summary(status_jobs()[0])
verdict(said != "failed, dead [2]", f"rank 2 raised, and status says: {said}")
