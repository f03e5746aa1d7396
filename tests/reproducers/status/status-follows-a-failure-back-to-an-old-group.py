#!/usr/bin/env -S python3 -B
"""Rank 2 raises, and the others' sums fail with an error that names it. But `status` names rank 0, because of a group
that ended 3 s and 29 sums earlier. In one job rank 0 had aborted it, and in the other had merely closed it while rank 2
had a spare receive there.
CONTROL=1 leaves the abort and the spare receive out."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

STARTS = {
    "an abort": """
with taketurns.Group(endpoint, rank, members, name="first") as first:
    try:
        first.barrier()
        if rank == 0 and not control:
            first.abort("a bad batch")
        first.barrier()
    except taketurns.Error:
        pass
""",
    "a spare receive": """
with taketurns.Group(endpoint, rank, members, name="first") as first:
    if rank == 2 and not control:
        spare = first.receive(array("f", [0]), 0, wait=False)
    first.barrier()
    time.sleep(0.3 if rank == 2 else 0)
""",
}
TRAINING = """
with group:
    for step in range(30):
        time.sleep(0.1)
        if step == 29 and rank == 2:
            raise MemoryError("the batch is too large")
        group.all_reduce(data, "sum")
"""

said = {}
for number, (name, start) in enumerate(STARTS.items()):
    ranks = start_job(start + TRAINING, 4, 7000 + 100 * number, TAKETURNS_STATUS_DIR=f"status{number}")
    if [rank.wait(30) for rank in ranks] != [1] * 4 or "rank 2" not in ranks[3].last_error:
        cannot(f"the job did not fail because of rank 2: {ranks[3].err}")
    said[name] = summary(status_jobs(f"status{number}")[0])
verdict(set(said.values()) != {"failed, dead [2]"}, f"rank 2 raised, and status says: {said}")
