#!/usr/bin/env -S python3 -B
"""Stage 2 of a pipeline raises, which closes its group, and then takes 3 s to exit, as when it saves a checkpoint. The
other stages are computing. Their next send or receive fails at once, names rank 2, and ends them. No file records those
calls, so `status` names the victim that exited first as the dead rank.
CONTROL=1 makes the ranks sum instead."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
try:
    with group:
        for step in range(10):
            if step == 3:
                group.barrier()
                if rank == 2:
                    raise MemoryError("the batch is too large")
                time.sleep(0.5)
            if control:
                group.all_reduce(data, "sum")
                continue
            if rank > 0:
                group.receive(data, rank - 1)
            if rank < size - 1:
                group.send(data, rank + 1)
except MemoryError:
    time.sleep(3)
    raise
"""

ranks = start_job(JOB, 4)
if [rank.wait(30) for rank in ranks] != [1] * 4 or "rank 2" not in ranks[3].last_error:
    cannot(f"the job did not fail because of rank 2: {ranks[3].err}")
said = summary(status_jobs()[0])
verdict(said != "failed, dead [2]", f"the job failed because rank 2 raised, and status says: {said}")
