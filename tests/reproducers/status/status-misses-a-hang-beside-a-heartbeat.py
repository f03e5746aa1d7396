#!/usr/bin/env -S python3 -B
"""Each rank has a thread that meets the others every 2 s in a group of its own, as a heartbeat or a sum of metrics
does. Rank 2's main thread gets stuck, and every other rank waits for it in an all-reduce. `status` keeps the job's
state at running and has no finding, however long that lasts. CONTROL=1 has no such thread."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
side = taketurns.Group(endpoint, rank, members, name="heartbeat")
def beat():
    for _ in range(0 if control else 40):
        side.barrier()
        time.sleep(2)
threading.Thread(target=beat, daemon=True).start()
for step in range(100):
    time.sleep(0.1)
    if (rank, step) == (2, 20):
        note("stuck")
        time.sleep(80)
    group.all_reduce(data, "sum")
"""

start_job(JOB, 3)
until(lambda: os.path.exists("stuck"), "rank 2 was stuck")
time.sleep(40)
(job,) = status_jobs()
verdict("stuck [2]" not in summary(job), f"the job has waited 40 s for rank 2, and status says: {summary(job)}")
