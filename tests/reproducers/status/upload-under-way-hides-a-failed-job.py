#!/usr/bin/env -S python3 -B
"""A job's script exports TAKETURNS_JOB, and uploads a checkpoint in the background with `send`. During the upload,
rank 1 raises an exception, and both ranks exit with 1. `status` says `failed` for 30 s, and then forgets it. It says
`ended` ever after. CONTROL=1 leaves the upload out."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
for step in range(1000):
    time.sleep(0.2)
    if step == 3:
        note("started")
    if (rank, step) == (1, 25):
        raise ValueError("the loss is NaN")
    group.all_reduce(data, "sum")
"""

write("data", os.urandom(50 * MB))
ranks = start_job(JOB, 2, TAKETURNS_JOB="gpt")
until(lambda: os.path.exists("started"), "the job ran", 60)
env = {"TAKETURNS_STATUS_DIR": "status", "TAKETURNS_JOB": "gpt"}
ends = [] if CONTROL else [recv(timeout="30s"), send("--burst", "1MB", "--every", "1s", env=env, timeout="30s")]
if [rank.wait(60) for rank in ranks] != [1, 1]:
    cannot("the job did not fail")
time.sleep(10)
during = [summary(job) for job in status_jobs()]
if any(end.wait(90) != 0 for end in ends):
    cannot("the upload failed")
time.sleep(3)
after = [summary(job) for job in status_jobs()]
is_right = all(any(each.startswith("failed") for each in seen) for seen in (during, after))
verdict(not is_right, f"both ranks exited with 1, and status says {during} during the upload, and {after} after it")
