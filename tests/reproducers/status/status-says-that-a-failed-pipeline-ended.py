#!/usr/bin/env -S python3 -B
"""The middle stage of a pipeline is killed while the others compute. Their next send and receive raise, and they exit
1. A message that fails without being waited for is not recorded, so `status` says `ended`, as of a job that succeeded.
CONTROL=1 lets the last stage wait already when the rank dies."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
for step in range(100):
    if step == 10 and rank == 1:
        time.sleep(1)
        os.kill(os.getpid(), signal.SIGKILL)
    time.sleep(3 if step == 10 and not (control and rank == 2) else 0.1)
    if rank > 0:
        group.receive(data, rank - 1, 0)
    if rank < size - 1:
        group.send(data, rank + 1, 0)
"""

ranks = start_job(JOB, 3)
if [rank.wait(60) for rank in ranks] != [1, -9, 1] or "rank 1" not in ranks[2].last_error:
    cannot(f"the job did not fail because of rank 1: {ranks[0].err} {ranks[2].err}")
time.sleep(15)
said = summary(status_jobs()[0])
verdict(said != "failed, dead [1]", f"every rank failed because rank 1 died, and status says: {said}")
