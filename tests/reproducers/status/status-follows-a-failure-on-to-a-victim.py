#!/usr/bin/env -S python3 -B
"""A job has the world and a group for each pair. Rank 2 raises, which closes its pair's group, and takes 1 s to save
a checkpoint. Rank 3 then fails and leaves the world, where rank 2 makes no further call. `status` follows the failure
back to rank 2, and from there on to its victim.
CONTROL=1 makes rank 2 close the world before it saves."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
with group:
    try:
        with taketurns.Group(endpoint, rank % 2, members[rank & 2 :][:2], name="pair") as pair:
            for step in range(10):
                time.sleep(0.1)
                if step == 5 and rank == 2:
                    raise MemoryError("the batch is too large")
                pair.all_reduce(data, "sum")
                group.all_reduce(data, "sum")
    except MemoryError:
        if control:
            group.close()
        time.sleep(1)
        raise
"""

ranks = start_job(JOB, 4)
if [rank.wait(30) for rank in ranks] != [1] * 4 or "MemoryError" not in ranks[2].last_error:
    cannot(f"the job did not fail because of rank 2: {ranks[2].err}")
said = summary(status_jobs()[0])
verdict(said != "failed, dead [2]", f"the job failed because rank 2 raised, and status says: {said}")
