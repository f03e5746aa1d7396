#!/usr/bin/env -S python3 -B
"""A consumer always posts its next receive ahead, and never waits for the one after the last batch. The producer has
exited by then, so that receive fails at once. Both exit 0, and `status` says that the job failed. CONTROL=1 posts no
receive after the last batch."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
if rank == 0:
    for batch in range(5):
        group.send(data, 1, 0)
else:
    ahead = group.receive(data, 0, 0, wait=False)
    for batch in range(5):
        ahead.wait()
        time.sleep(0.5)
        if batch < 4 or not control:
            ahead = group.receive(data, 0, 0, wait=False)
        time.sleep(0.1)
group.close()
"""

ranks = start_job(JOB, 2)
if [rank.wait(60) for rank in ranks] != [0, 0]:
    cannot(f"the job did not succeed: {ranks[0].err} {ranks[1].err}")
time.sleep(2)
(job,) = status_jobs()
texts = [finding["text"] for finding in job["findings"]]
verdict(job["state"] != "ended", f"both ranks exited 0, and status says: {summary(job)} {texts}")
