#!/usr/bin/env -S python3 -B
"""A job fails, and its batch script then moves the last checkpoint away with `taketurns send`. That command inherits
the folder and the name of the job, so `status` takes it for a later run, drops the failed one, and says `ended`.
CONTROL=1 gives the command no status folder."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
for step in range(100):
    time.sleep(0.1)
    if (rank, step) == (1, 10):
        os.kill(os.getpid(), signal.SIGKILL)
    group.all_reduce(data, "sum")
"""

ranks = start_job(JOB, 2)
if [rank.wait(60) for rank in ranks] != [1, -9]:
    cannot(f"the job did not fail: {ranks[0].err}")
time.sleep(15)
before = summary(status_jobs()[0])
write("data", os.urandom(MB))
receiver, sender = recv(), send(env={} if CONTROL else {"TAKETURNS_STATUS_DIR": "status", "TAKETURNS_JOB": "job"})
if before != "failed, dead [1]" or (sender.wait(), receiver.wait()) != (0, 0):
    cannot(f"status said {before}, and the transfer: {sender.err}")
after = [summary(job) for job in status_jobs()]
verdict(before not in after, f"status said: {before}; and after the transfer: {after}")
