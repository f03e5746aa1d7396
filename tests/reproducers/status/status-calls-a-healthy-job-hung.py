#!/usr/bin/env -S python3 -B
"""Three ranks sum an array ten times a second. A thread of rank 0 also waits for a message from any rank, as one that
takes reports or requests does. The job is healthy, but after 15 s `status` says that it is hung, and goes on saying so.
CONTROL=1 has no such thread."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
if rank == 0 and not control:
    threading.Thread(target=lambda: group.receive(bytearray(4), None, tag=9), daemon=True).start()
for step in range(800):
    time.sleep(0.1)
    group.all_reduce(data, "sum")
    note("step", step)
"""

ranks = start_job(JOB, 3)
until(lambda: os.path.exists("step"), "the job ran")
time.sleep(21)
before = int(read("step"))
(job,) = status_jobs()
time.sleep(1)
if int(read("step")) <= before:
    cannot(f"the job has stopped: {ranks[0].err}")
hangs = [one["text"] for one in job["findings"] if one["kind"] != "straggler"]
verdict(
    job["state"] != "running" or hangs, f"at step {before} of a job that goes on, status says: {summary(job)} {hangs}"
)
